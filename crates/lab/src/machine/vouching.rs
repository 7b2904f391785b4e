//! Whether a lab's node can say that a restart of the directory has lost none of its numbers.
//!
//! Every receipt's number is known to two nodes, or to a lone one. So all but one of the lab's nodes
//! must have kept running, which is the first rule of a [quorum](super::quorum). Nobody else can say
//! it: a node that has started may be on an old disk, and no receipt waits for a gateway.

use directory::Era;

#[derive(Default)]
pub struct Vouching {
    /// The first and the latest of the eras between which nothing was lost.
    span: Option<[Era; 2]>,
    /// Enough nodes had caught up at the latest hearing.
    has_heard_enough: bool,
    /// The latest era into which enough nodes are known to have kept running.
    outlasted: Option<Era>,
}

impl Vouching {
    pub fn on_heard(&mut self, have_enough_caught_up: bool) {
        self.has_heard_enough = have_enough_caught_up;
    }

    /// The lab was still unconfirmed after the hearing, so no peer had caught up only in this era.
    pub fn on_unconfirmed(&mut self, era: Era) {
        if self.has_heard_enough {
            self.outlasted = Some(era);
        }
    }

    /// The directory has all that the ledger has, in this era.
    pub fn on_reconciled(&mut self, era: Era, peers: usize) {
        let is_carried =
            |[_, latest]: &[Era; 2]| peers < 2 || *latest == era || self.outlasted == Some(era);
        self.span = Some([self.span.filter(is_carried).map_or(era, |[since, _]| since), era]);
    }

    pub fn span(&self) -> Option<[Era; 2]> {
        self.span.filter(|[since, latest]| since != latest)
    }
}
