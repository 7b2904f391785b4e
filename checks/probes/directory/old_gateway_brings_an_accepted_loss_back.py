"""labs-that-go-back.md: "An acceptance must outlast their restarts, and reach a gateway that was down."

The scene of accepted_loss_comes_back, in which the returning gateway runs SPECTRAMESH_OLD. With `control` the directory does not restart."""
import runpy
import sys

sys.argv[1:] = ["old", *["control"] * ("control" in sys.argv)]
runpy.run_module("checks.probes.directory.accepted_loss_comes_back")
