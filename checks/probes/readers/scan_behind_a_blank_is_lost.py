"""formats.md: a file gives the right result, or a message that names the cause.

A title's scan is read, also if it is not in the first word.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI5"), is_twin="control" in sys.argv) > 0)
