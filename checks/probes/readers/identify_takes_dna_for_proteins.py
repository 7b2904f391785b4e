"""formats.md: a file gives the right result, or a message that names the cause.

`identify --fasta` says so if it is given DNA.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI9"), is_twin="control" in sys.argv) > 0)
