"""LIV-1: five seconds after a fault ends, its labs are covered again. The scene of run_loses_a_thin_lab_after_a_stop.py, three times,
while another mesh under load shares the same four cores."""
import os, subprocess, sys

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
with subprocess.Popen([sys.executable, "-m", f"{__package__}.woken_leaf_gets_batches_refused"], stdout=subprocess.DEVNULL):
    verdicts = [subprocess.call([sys.executable, "-m", f"{__package__}.run_loses_a_thin_lab_after_a_stop"]) for _ in range(3)]
sys.exit(1 if 1 in verdicts else min(verdicts))
