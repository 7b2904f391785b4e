//! Where the directory's replicas are: as a node's file lists them, and as they last said themselves.

use std::sync::Arc;

use net::Address;
use tokio::sync::watch;

const MOST_SLOTS: usize = 5;

/// The address that the replica of each slot gives as its own, where that is known.
pub type OwnAddresses = Vec<Option<String>>;

/// All clones share what is learnt.
#[derive(Clone, Debug)]
pub struct Replicas(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    listed: Vec<String>,
    learnt: watch::Sender<OwnAddresses>,
    /// With room for the slots that a short list leaves out.
    slots: Vec<Address>,
}

impl Replicas {
    /// How many slots are known.
    pub fn count(&self) -> usize {
        self.0.slots.iter().rposition(Address::is_known).map_or(0, |last| last + 1)
    }

    /// For each slot, the address that answered last.
    pub fn in_use(&self) -> Vec<String> {
        self.0.slots[..self.count()].iter().map(Address::in_use).collect()
    }

    /// For each slot, the addresses at which its replica may be, best first.
    pub fn candidates(&self) -> Vec<Vec<String>> {
        self.0.slots[..self.count()].iter().map(Address::all).collect()
    }

    pub fn learnt(&self) -> OwnAddresses {
        self.0.learnt.borrow().clone()
    }

    /// Says whether that was news. A slot for which `told` has nothing keeps its address.
    pub fn learn(&self, told: &[Option<String>]) -> bool {
        self.0.learnt.send_if_modified(|learnt| {
            let before = learnt.clone();
            learnt.resize(learnt.len().max(told.len().min(MOST_SLOTS)), None);
            for (own, told) in learnt.iter_mut().zip(told).filter(|(_, told)| told.is_some()) {
                own.clone_from(told);
            }
            for (slot, address) in self.0.slots.iter().enumerate() {
                // The listed one comes first, since it may be a tunnel and the only way there.
                let is_other = |listed: &&String| !learnt.iter().flatten().any(|it| it == *listed);
                let (listed, own) =
                    (self.0.listed.get(slot), learnt.get(slot).and_then(Option::as_ref));
                let listed = listed.filter(|listed| own.is_none() || is_other(listed));
                address.set(listed.into_iter().chain(own).cloned().collect());
            }
            *learnt != before
        })
    }

    /// Those beyond [`count`](Self::count) may become known later.
    pub(crate) fn slots(&self) -> impl Iterator<Item = Address> {
        self.0.slots.iter().cloned()
    }

    pub(crate) fn changes(&self) -> watch::Receiver<OwnAddresses> {
        self.0.learnt.subscribe()
    }
}

impl From<Vec<String>> for Replicas {
    fn from(listed: Vec<String>) -> Replicas {
        let mut slots = Vec::from_iter(listed.iter().map(Address::from));
        slots.resize_with(slots.len().max(MOST_SLOTS), Address::default);
        Replicas(Arc::new(Shared { listed, learnt: watch::Sender::default(), slots }))
    }
}

impl<List: AsRef<[String]> + ?Sized> From<&List> for Replicas {
    fn from(listed: &List) -> Replicas {
        listed.as_ref().to_vec().into()
    }
}
