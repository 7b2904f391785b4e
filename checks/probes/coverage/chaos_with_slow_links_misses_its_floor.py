"""chaos.md: 90% of the batches to a working gateway are good. This seed slows one link after another."""
import os
import subprocess
import sys

binary = os.environ.get("SPECTRAMESH", "target/release/spectramesh")
sys.exit(subprocess.call([binary, "chaos", "--seed", "9311"]))
