//! Which machine a gateway or an aggregator says that it is on.

use std::hash::{DefaultHasher, Hash, Hasher};

use net::Endpoint;
use search::MachineId;

/// Sites that the WAN simulator sets apart stand for machines of their own.
pub(crate) fn of(endpoint: &Endpoint) -> MachineId {
    let wan = endpoint.config().wan.as_ref().filter(|wan| wan.profile != "lan");
    let Some(wan) = wan else { return MachineId(net::machine_id()) };
    let mut hasher = DefaultHasher::new();
    wan.site.hash(&mut hasher);
    MachineId(hasher.finish())
}
