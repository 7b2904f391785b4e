"""JN45. The goal is that 98% of the batches to a working gateway are good under the faults of `chaos`. This seed missed it in 0.5.0, and met it in 0.4.0."""
import json
import sys

from checks.harness.launcher import run
from checks.harness.verdict import need

done = run("chaos", "--seconds", 120, "--seed", 81001, "--json")
print(done.stdout, done.stderr)
need("the run breaks no promise", done.returncode == 0)
sys.exit(json.loads(done.stdout.splitlines()[-1])["good_share"] < 0.98)
