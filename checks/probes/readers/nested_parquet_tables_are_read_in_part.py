"""formats.md: a file gives the right result, or a message that names the cause.

The Parquet tables of QPX and OpenMS are read whole, or the error names the column.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI10"), is_twin="control" in sys.argv) > 0)
