"""formats.md: a file gives the right result, or a message that names the cause.

Queries from a DIA run get a warning, also if the file has no widths of windows.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI6"), is_twin="control" in sys.argv) > 0)
