//! A link is alive only while its far end answers. This sends nothing to find that out.
//!
//! An idle link is silent, so silence counts only together with one of two things that exist anyway.
//! Each check-in says which aggregators hear the node. And a parent pings a child that it does not
//! hear every second.

use std::sync::Arc;
use std::time::{Duration, Instant};

use net::{Connection, Endpoint, Pulse};
use tokio::sync::watch;
use tokio::time::sleep;

use super::ranking::Candidate;
use super::{Seeker, Tree};

/// Three of the pings that an unheard child is sent have not come.
const UNPINGED: Duration = Duration::from_millis(3500);
/// A lab's check-in takes up to 4 s, and giving up a silent replica 2 s more.
const UNCONFIRMED: Duration = Duration::from_secs(7);
/// A gateway that has sent nothing for so long is not pinging a stalled regional.
const STILL_ASKING: Duration = Duration::from_millis(1400);
/// Two looks in a row must agree, since the first may follow a pause of this very process.
const LOOK_EVERY: Duration = Duration::from_millis(1500);
/// While no directory answers, an idle tunnel may be well. So a node replaces one at a time.
const REPLACE_EVERY: Duration = Duration::from_millis(1400);

/// What the directory last said of a link.
#[derive(Clone, Copy, Default)]
pub(super) struct Hearsay {
    pub heard_at: Option<Instant>,
    /// Cleared when the link is heard again.
    pub unheard_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Signs {
    received: Instant,
    /// Only at a gateway, of whose links the directory says nothing.
    asked: Option<Instant>,
    hearsay: Hearsay,
    /// When another connection of the node was found dead. A proxy that has lost its way may keep
    /// both sides open, and the aggregator then believes that it hears the node.
    other_died: Option<Instant>,
    /// On any other link, the far end's own kernel answers the keep-alive probes.
    is_tunnel: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub(super) enum Death {
    #[error(
        "it does not hear this node, and nothing comes from it; a proxy or tunnel on the way has \
         lost the connection"
    )]
    Unheard,
    #[error(
        "nothing comes from it through the proxy or tunnel, and the directory does not confirm the link"
    )]
    Unconfirmed,
}

impl Signs {
    fn verdict(self, now: Instant) -> Option<Death> {
        let Signs { received, asked, hearsay, other_died, is_tunnel } = self;
        if hearsay.unheard_at.is_some_and(|said| said - received >= UNPINGED) {
            return Some(Death::Unheard);
        }
        if is_tunnel && other_died.is_some_and(|then| then - received >= UNPINGED) {
            return Some(Death::Unconfirmed);
        }
        let confirmed = hearsay.heard_at.map_or(received, |said| said.max(received));
        let expects_a_sign = asked.is_none_or(|asked| now - asked < STILL_ASKING);
        (is_tunnel && expects_a_sign && now - confirmed >= UNCONFIRMED)
            .then_some(Death::Unconfirmed)
    }
}

pub(super) struct Watch {
    endpoint: Endpoint,
    stripes: Vec<Arc<Pulse>>,
    /// The address that was dialled, by name and by number. Empty behind a proxy.
    leads_to: Vec<String>,
}

impl Watch {
    pub fn of(endpoint: &Endpoint, stripes: &[Connection]) -> Watch {
        let first = &stripes[0];
        let leads_to = first.direct_address().into_iter().flat_map(|address| {
            [address.to_string(), first.dialled_at().unwrap_or_default().to_owned()]
        });
        Watch {
            endpoint: endpoint.clone(),
            stripes: stripes.iter().map(Connection::pulse).collect(),
            leads_to: leads_to.collect(),
        }
    }

    /// A direct link that is heard costs no wake-up: `candidates` changes whenever the hearsay does.
    pub async fn until_dead(
        &self,
        tree: &Tree,
        mut candidates: watch::Receiver<Candidate>,
    ) -> Death {
        let mut seemed_dead = false;
        loop {
            let candidate = candidates.borrow_and_update().clone();
            let (signs, now) = (self.signs(tree, &candidate), Instant::now());
            match signs.verdict(now) {
                Some(death) if seemed_dead && take_turn(tree, now) => return death,
                verdict => seemed_dead = verdict.is_some(),
            }
            let is_in_doubt = signs.is_tunnel || signs.hearsay.unheard_at.is_some();
            if is_in_doubt || candidates.changed().await.is_err() {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    fn signs(&self, tree: &Tree, candidate: &Candidate) -> Signs {
        let latest = |when: fn(&Pulse) -> Instant| self.stripes.iter().map(|it| when(it)).max();
        let hearsay = tree.state().plan.links.get(&candidate.key).map(|link| link.hearsay);
        let mut hearsay = hearsay.unwrap_or_default();
        // An aggregator that is cut off from the directory may serve all the same.
        hearsay.unheard_at.take_if(|_| candidate.is_silent);
        let is_elsewhere =
            candidate.station.as_ref().is_some_and(|it| !self.leads_to.contains(&it.address));
        Signs {
            received: latest(Pulse::last_received).expect("a link has a stripe"),
            asked: latest(Pulse::last_sent).filter(|_| tree.wishes.seeker == Seeker::Gateway),
            hearsay,
            other_died: self.endpoint.last_silent_link(),
            is_tunnel: self.leads_to.is_empty() || candidate.is_listed && is_elsewhere,
        }
    }
}

fn take_turn(tree: &Tree, now: Instant) -> bool {
    let last = &mut tree.state().plan.last_replaced;
    let is_free = last.is_none_or(|last| now - last >= REPLACE_EVERY);
    if is_free {
        *last = Some(now);
    }
    is_free
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_counts_only_where_something_should_have_come() {
        let start = Instant::now();
        let at = |second| Some(start + Duration::from_secs(second));
        let after_a_minute = |signs: Signs| signs.verdict(at(60).unwrap());
        let heard = |second| Hearsay { heard_at: at(second), unheard_at: None };
        let unheard = |second| Hearsay { heard_at: None, unheard_at: at(second) };
        let idle = Signs {
            received: start,
            asked: None,
            hearsay: heard(1),
            other_died: None,
            is_tunnel: false,
        };
        let tunnel = Signs { is_tunnel: true, ..idle };

        assert_eq!(after_a_minute(idle), None);
        assert_eq!(after_a_minute(Signs { hearsay: unheard(4), ..idle }), Some(Death::Unheard));
        // That word may be from before the node answered its last ping.
        assert_eq!(after_a_minute(Signs { hearsay: unheard(2), ..idle }), None);
        assert_eq!(after_a_minute(tunnel), Some(Death::Unconfirmed));
        assert_eq!(after_a_minute(Signs { hearsay: heard(55), ..tunnel }), None);
        assert_eq!(after_a_minute(Signs { received: at(55).unwrap(), ..tunnel }), None);
        let bereaved = Signs { hearsay: heard(59), other_died: at(58), ..tunnel };
        assert_eq!(after_a_minute(bereaved), Some(Death::Unconfirmed));
        assert_eq!(after_a_minute(Signs { received: at(57).unwrap(), ..bereaved }), None);
        assert_eq!(after_a_minute(Signs { is_tunnel: false, ..bereaved }), None);
        assert_eq!(after_a_minute(Signs { asked: at(30), ..tunnel }), None);
        assert_eq!(after_a_minute(Signs { asked: at(59), ..tunnel }), Some(Death::Unconfirmed));
    }
}
