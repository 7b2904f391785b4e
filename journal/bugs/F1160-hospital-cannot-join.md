# F1160: Nodes and `join` ignored the proxy

An operator found it by following the deployment guide. `Endpoint::dial` looked a name up and connected directly, so a lab whose only way out is a proxy could not join.
The commands left the choice to reqwest, which calls a 403 "unsuccessful", and they tried again for 30 s.

The crate `proxy` now chooses for both: see [proxies.md](../proxies.md). Its tests cover the choice and the proxy's answers, and the probe runs a whole mesh through proxies.
Without the fix, that mesh's replicas never find each other.
