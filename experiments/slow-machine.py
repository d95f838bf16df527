#!/usr/bin/env python3
"""Plays region-dark with five heirs' sites on one core, of which a real-time spinner takes 60% in bursts.

    slow-machine.py KESTREL FOLDER     As root, on four cores. The folder must be new, and keeps the nodes' logs.

Look in those for "renewals were late" and "sessions silent". See journal/one-order-of-work.md.
"""
import contextlib
import glob
import os
import random
import re
import signal
import subprocess
import sys
import time

CORES = sorted(os.sched_getaffinity(0))
SLOW = re.compile(r"r1-s[0-4]\b")
TAKEN, MEAN_SLICE, LONGEST_SLICE, SPELL = 0.6, 0.05, 0.35, 32
FLAGS = ("--regions 4 --sites 10,10,10,2 --sites-per-cell 5 --controllers 10 --records 200000 --writes 3000 --reads 30 "
         "--handoffs 2 --value-bytes 1000 --max-value-bytes 4096 --warmup 4s --calm 6s --fault-for 16s").split()


def pin(drill: int) -> None:
    """A node's or a load process's log names its site."""
    for path in glob.glob("/proc/[0-9]*"):
        with contextlib.suppress(OSError), open(path + "/stat") as stat:
            if int(stat.read().rsplit(")", 1)[1].split()[1]) == drill:
                cores = CORES[-1:] if SLOW.search(os.readlink(path + "/fd/2")) else CORES[:-1]
                for thread in os.listdir(path + "/task"):
                    os.sched_setaffinity(int(thread), cores)


def start_spinner() -> int:
    parent = os.getpid()
    if child := os.fork():
        return child
    os.sched_setaffinity(0, CORES[-1:])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    end = time.monotonic() + SPELL
    while time.monotonic() < end and os.getppid() == parent:
        until = time.monotonic() + min(random.expovariate(1 / MEAN_SLICE), LONGEST_SLICE)
        while time.monotonic() < until:
            pass
        time.sleep(random.expovariate(TAKEN / (MEAN_SLICE * (1 - TAKEN))))
    os._exit(0)


def main() -> int:
    kestrel, folder = sys.argv[1:3]
    drill = subprocess.Popen([kestrel, "drill", "region-dark", *FLAGS, "--dir", folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    spinner = 0
    for line in drill.stdout or ():
        print(line, end="", flush=True)
        if "traffic:" in line and not spinner:
            pin(drill.pid)
            spinner = start_spinner()
    if spinner:
        os.kill(spinner, signal.SIGKILL)
    return drill.wait()


if __name__ == "__main__":
    sys.exit(main())
