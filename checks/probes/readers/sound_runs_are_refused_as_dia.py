"""formats.md: a file gives the right result, or a message that names the cause.

A run that is not DIA is saved, or its error names the true cause.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI7"), is_twin="control" in sys.argv) > 0)
