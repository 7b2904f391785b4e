"""As frozen_hub_rules_lab_out.py, but the gateway has a machine of its own, which is frozen at the same time as its aggregators'."""
import sys

from checks.probes.freshness.frozen_hub_rules_lab_out import freeze

sys.exit(freeze(("directory", "aggregator"), ("gateway",)))
