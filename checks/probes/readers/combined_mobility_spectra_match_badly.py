"""formats.md: a file gives the right result, or a message that names the cause.

Spectra that were combined over ion mobility match as their sums do, or a warning names the cause.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI1"), is_twin="control" in sys.argv) > 0)
