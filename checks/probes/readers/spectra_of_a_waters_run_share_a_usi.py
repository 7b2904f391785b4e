"""formats.md: a file gives the right result, or a message that names the cause.

A published USI names one spectrum, also if the instrument counts its scans anew.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI2"), is_twin="control" in sys.argv) > 0)
