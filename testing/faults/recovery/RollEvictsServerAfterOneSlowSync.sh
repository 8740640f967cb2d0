#!/usr/bin/env bash
# deploy/roll runs against a stand-in for kubectl. One pod has just been replaced and is catching up.
# An old one is unready at the first look, as after one slow sync, and must not be evicted meanwhile.
# Another is unready for good, and must be evicted in the end. In the control the first is ready.
set -euo pipefail
export BRIEF=False
[[ ${1:-} != control ]] || BRIEF=True
cat >"$WORK/kubectl" <<'END'
#!/usr/bin/env bash
case "$*" in
  *eviction*) echo "$*" >>"$WORK/evicted" ;;
  *statefulsets*) echo shard ;;
  *statefulset/*) if [[ -e $WORK/evicted ]]; then echo 1,1,6,6,new; else echo 1,1,6,3,new; fi ;;
  *pods*)
    [[ ! -e $WORK/seen ]] || BRIEF=True
    touch "$WORK/seen"
    [[ -e $WORK/evicted ]] || echo "brief,$BRIEF broken,False"
    ;;
esac
END
chmod +x "$WORK/kubectl"
PATH=$WORK:$PATH deploy/roll || exit 2
cat "$WORK/evicted"
grep -q pods/broken "$WORK/evicted"
