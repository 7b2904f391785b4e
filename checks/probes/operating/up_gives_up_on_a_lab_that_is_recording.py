"""`up` gives up only if "the mesh stopped making progress". A far lab has 30,000 generated deposits to record, which takes about three minutes of steady work."""
import sys

from checks.harness.scene import staged

try:
    with staged("--labs", 8, "--lab-sizes", "7x10,1x30000", "--deposit-size", 1, "--wan", "global"):
        print("the mesh is up")
except RuntimeError as error:
    sys.exit(str(error))
