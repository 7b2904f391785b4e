# F1162: `--ca` replaced the system's authorities

The guide has every researcher set `SPECTRAMESH_CA`, and later has the gateway get a public certificate for browsers. From then on, all those researchers were refused.

A client now trusts both. The probe gives the gateway's authority as the system's, and another as `--ca`. [founding.md](../founding.md) has the other small faults that the same operator met.
