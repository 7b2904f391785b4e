"""IDENT-7: the case `mixed` of `lysarginase_loses_true_proteins`, a Glu-C file beside a larger tryptic one. `control`: that file alone."""

import runpy
import sys

sys.argv.append("mixed")
runpy.run_module("checks.probes.identification.lysarginase_loses_true_proteins")
