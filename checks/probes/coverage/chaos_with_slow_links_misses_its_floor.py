"""chaos.md: 90% of the batches to a working gateway are good. This seed slows one link after another."""
import subprocess
import sys

from checks.harness.machine import BINARY

sys.exit(subprocess.call([BINARY, "chaos", "--seed", "9311"]))
