#!/usr/bin/env bash
# The first `cluster up` gets Ctrl-C after its ticket is used, and before the first election. No later
# one comes up, since nothing orders the coordinators again. The control lets the first one come up.
set -um
home=$WORK/home
ticket=$home/cluster/data/cluster.properties.begin

start() {
  : >"$WORK/out"
  java "-Dleasehold.home=$home" -cp "$JARS" dev.leasehold.lab.Main cluster up >"$WORK/out" 2>&1 &
  pid=$!
}
interrupt() {
  kill -INT -- "-$pid"
  wait "$pid"
}
await() {
  local end=$((SECONDS + 40))
  until "$@"; do
    ((SECONDS < end)) || return 1
    sleep 0.01
  done
}

start
await test -e "$ticket" || exit 2
await test ! -e "$ticket" || exit 2
sleep 0.3
if [[ ${1:-} == control ]]; then
  await grep -q Ctrl-C "$WORK/out" || exit 2
fi
interrupt

start
await grep -q Ctrl-C "$WORK/out"
status=$?
cat "$WORK/out"
interrupt
exit "$status"
