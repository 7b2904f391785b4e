"""formats.md: a file gives the right result, or a message that names the cause.

A run of negative ions is refused in every format.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI11"), is_twin="control" in sys.argv) > 0)
