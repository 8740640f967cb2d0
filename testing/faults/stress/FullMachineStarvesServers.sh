# 40 members and the servers share two cores, which the members' calling threads keep full however much is shed.
# Each server then gets a twentieth of a core. Exit 1 if under a tenth of the writes are answered.
# It needs about 5 GB of memory. With "control" the members make 500 calls a second.
rate=40000
[ "${1:-}" = control ] && rate=500
cores=$(python3 -c 'import os, random; print(*random.sample(sorted(os.sched_getaffinity(0)), 2), sep=",")') || exit 2
taskset -c "$cores" ./leasehold lab run tidewater --tuned --members 40 --keys 2000 --rate $rate --warm-up 10 --seconds 15 \
  --folder "$WORK/runs" 2>&1 | tee "$WORK/lab.log"
grep -q 'were answered\.$' "$WORK/lab.log" && exit 1
grep -q 'no violation' "$WORK/lab.log" || exit 2
