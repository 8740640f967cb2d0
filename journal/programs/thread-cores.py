#!/usr/bin/env python3
"""Runs a lab command, and prints each kind of thread's cores in windows of ten seconds.

    thread-cores.py [--unchecked] ./leasehold lab run tidewater ...

The lab's own figures cover only the measured seconds, and so cannot tell a slower warm-up from a
dearer call. With --unchecked the lab is ended after the load, and no answer is checked.
"""
import collections, glob, os, re, subprocess, sys, threading

unchecked = sys.argv[1] == "--unchecked"
lab = subprocess.Popen(sys.argv[1 + unchecked:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
windows, over = [], threading.Event()


def children():
    for listing in glob.glob(f"/proc/{lab.pid}/task/*/children"):
        try:
            yield from open(listing).read().split()
        except OSError:
            continue


def ticks():
    found = {}
    for pid in children():
        side = "m" if "MemberMain" in open(f"/proc/{pid}/cmdline").read() else "s"
        for path in glob.glob(f"/proc/{pid}/task/*/stat"):
            try:
                name, rest = re.match(r"\d+ \((.*)\) (.*)", open(path).read()).groups()
            except OSError:
                continue
            name = re.sub(r"leasehold-|[-# ]*\d+(?= |$|-)| CompilerThre", "", name)[:12]
            found[path] = (f"{side}/{name}", sum(map(int, rest.split()[11:13])))
    return found


def sample():
    before = ticks()
    while not over.wait(10):
        after, cores = ticks(), collections.Counter()
        for path, (kind, used) in after.items():
            cores[kind] += (used - before.get(path, (kind, 0))[1]) / 10 / os.sysconf("SC_CLK_TCK")
        windows.append(cores)
        before = after


steps, last = [], []
for line in lab.stdout:
    step = re.search(r"reads, p99 +(\S+).*writes, p99 +([^ ;]+).*?([\d,]+) errors", line)
    if "started the members" in line:
        threading.Thread(target=sample, daemon=True).start()
    elif step:
        steps.append("/".join(step.groups()).removesuffix("/0"))
    elif "What calls waited for" in line or "killing the members" in line:
        over.set()
        if unchecked:
            lab.terminate()
            break
    elif re.match(r"rate|reads|writes|warm-up|cores|Checked|error", line):
        last.append(line[:110].rstrip())
lab.wait()
print("all", *(f"{sum(cores.values()):.1f}" for cores in windows))
for kind, total in sum(windows, collections.Counter()).most_common(14):
    print(kind, *(f"{cores[kind]:.2f}" for cores in windows))
print("read p99/write p99/errors:", *steps)
print(*last, sep="\n")
