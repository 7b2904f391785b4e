"""BRIEF-2, FRESH-1, BRIEF-3. A lab moves while its old machine and a gateway are cut off, from the registrar too. Over 10 s later, that gateway must not
cover the lab as it was, whatever `join` has said. With `control`, the administrator also runs `check-removals`, which hands the revocation over the cut.
With `total`, she cannot reach the site either."""
import sys

from checks.harness.move_across_a_cut import move

is_covered, _ = move(checks_removals="control" in sys.argv, is_total="total" in sys.argv)
sys.exit(is_covered)
