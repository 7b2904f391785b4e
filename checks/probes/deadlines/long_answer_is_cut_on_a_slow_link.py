"""README.md promises that an answer arrives by its deadline or is refused outright. A gateway has `net.core.wmem_max` at 212,992, as older kernels do.
A researcher on a link of 10 Mbit/s asks for 100 hits for each of 200 spectra, reads all that comes, and gets `200 OK` and part of a body."""
import sys

from checks.probes.kits.slow_reader import is_an_answer_cut

sys.exit(is_an_answer_cut(deadline_ms=1000, bytes_per_s=1.25e6, tries=3))
