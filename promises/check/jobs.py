"""Runs commands side by side, each on cores of its own, out of those that this process may use."""

import os
import signal
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass

# Beyond its load, a job launches a chain, drains it, audits it and judges the record.
PATIENCE_S = 900


@dataclass
class Job:
    name: str
    command: list
    cores: int
    seconds: int  # of load

    def start(self, cores):
        print(f"{self.name}: begins on cores {','.join(map(str, cores))}", flush=True)
        self.held, self.deadline = cores, time.monotonic() + self.seconds + PATIENCE_S
        self.process = subprocess.Popen(self.command, start_new_session=True, preexec_fn=lambda: os.sched_setaffinity(0, cores))

    def is_over(self):
        """It is left unreaped, so that its id, which is also its group's, passes to nobody else."""
        return os.waitid(os.P_PID, self.process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) or time.monotonic() > self.deadline

    def stop(self):
        """Ends all that it has started. The validators die with the lab."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


class Interrupted(Exception):
    pass


def interrupt(*_):
    raise Interrupted


def run(jobs):
    """The widest go first, for they would never find room later, and then the longest."""
    for number in (signal.SIGTERM, signal.SIGHUP, signal.SIGINT):
        signal.signal(number, interrupt)
    free, running = sorted(os.sched_getaffinity(0)), []
    waiting, cores = sorted(jobs, key=lambda job: (-job.cores, -job.seconds)), len(free)
    for job in (job for job in waiting if job.cores > cores):
        print(f"{job.name}: needs {job.cores} cores and gets {cores}, so its times mean little", flush=True)
        job.cores = cores
    try:
        while waiting or running:
            while job := next((job for job in waiting if job.cores <= len(free)), None):
                job.start(free[: job.cores])
                running.append(job)
                waiting.remove(job)
                free = free[job.cores :]
            time.sleep(0.2)
            for job in [job for job in running if job.is_over()]:
                running.remove(job)
                job.stop()
                free = sorted(free + job.held)
    finally:
        for job in running:
            job.stop()
