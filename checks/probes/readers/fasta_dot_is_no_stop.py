"""formats.md: a file gives the right result, or a message that names the cause.

A dot in a FASTA file ends the chain as `*` does, or the file is refused for it.
The control runs the twins of these cases."""
import sys

from checks.probes.readers.run_cases import CASES, cases_in, failures

sys.exit(failures(cases_in(CASES / "FI8"), is_twin="control" in sys.argv) > 0)
