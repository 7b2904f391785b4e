"""README.md promises that an answer arrives by its deadline or is refused outright. A gateway with small buffers counts on 10 Mbit/s for a long answer.
A researcher who reads under a tenth of that gets `200 OK` and part of a body."""
import sys

from checks.probes.kits.slow_reader import is_an_answer_cut

sys.exit(is_an_answer_cut(deadline_ms=12000, bytes_per_s=1e5, tries=1))
