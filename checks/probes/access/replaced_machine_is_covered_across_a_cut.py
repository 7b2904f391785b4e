"""BRIEF-2, FRESH-1, BRIEF-3. A lab moves while its old machine and a gateway are cut off. The registrar runs on the administrator's machine, which reaches
both sides. Over 10 s later, that gateway must not cover the lab as it was. With `control`, the administrator also runs `check-removals`."""
import sys

from checks.harness.move_across_a_cut import move

is_covered, _ = move(registrar_reaches_site=True, checks_removals="control" in sys.argv)
sys.exit(is_covered)
