"""formats.md: a file gives the right result, or a message that names the cause.

The run that is read from a title or a file's name is the one that was measured.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI3"), is_twin="control" in sys.argv) > 0)
