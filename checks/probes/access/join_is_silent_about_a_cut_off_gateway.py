"""BRIEF-2, FRESH-1, BRIEF-3. A lab moves while its old machine and a gateway are cut off, from the registrar too. If that gateway still covers the
lab as it was, `join` must have named it and exited with 3. With `control`, the administrator runs `check-removals`, which must end that. With
`total`, she cannot reach the site either."""
import sys

from checks.harness.move_across_a_cut import move

is_control = "control" in sys.argv
is_covered, has_warned = move(checks_removals=is_control, is_total="total" in sys.argv)
sys.exit(is_covered and (is_control or not has_warned))
