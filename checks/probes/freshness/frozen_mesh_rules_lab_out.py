"""As frozen_hub_rules_lab_out.py, but the lab is on the frozen machine too, so no clock in the mesh shows the lost time."""
import sys

from checks.probes.freshness.frozen_hub_rules_lab_out import freeze

sys.exit(freeze(("directory", "lab", "aggregator", "gateway")))
