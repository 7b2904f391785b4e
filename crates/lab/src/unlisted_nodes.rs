//! A node that was taken out of `peers` cannot tell that the lab has gone on without it. So it holds up
//! changes like any [old machine](crate::storage::old_machines), until it is shut out or called stopped.

use std::sync::Arc;

use directory::DirectoryClient;
use net::Identity;

use crate::driver::Driver;
use crate::storage::old_machines::{Caller, REVIEW_EVERY};

/// Those of the lab's `others` that this node's `peers` leave out. A peer that has never answered
/// has no name here, so it is among them if any other is.
pub fn beyond_peers(driver: &Driver, mut others: Vec<String>) -> Vec<String> {
    let named =
        Vec::from_iter(driver.query(|machine| machine.names_at_peers()).into_iter().flatten());
    others.retain(|name| !named.contains(name));
    if others.len() + named.len() > driver.peers().len() { others } else { Vec::new() }
}

/// The nodes that have dialled this one, and that its `peers` leave out.
pub fn unlisted_callers(driver: &Driver) -> Vec<Caller> {
    let callers = Vec::from_iter(driver.storage().old_machines.callers().into_values());
    let mut names = driver.query(|it| it.names_at_peers());
    // A peer that holds changes itself answers nobody, but it shows its key. A later key of the same
    // name may be another machine's.
    for (name, peer) in names.iter_mut().zip(driver.peers().iter()).filter(|it| it.0.is_none()) {
        let shown = peer.shown_key().filter(|key| callers.iter().any(|it| it.key == *key));
        *name = shown.map(|key| key.name);
    }
    unlisted_among(callers, &peer_addresses(driver), names)
}

/// A silent address stands for the caller that last answered there. Only one that has never answered
/// can be at an address of which nothing is known.
fn unlisted_among(
    mut callers: Vec<Caller>,
    peers: &[String],
    mut names: Vec<Option<String>>,
) -> Vec<Caller> {
    callers.retain(|it| !names.contains(&Some(it.key.name.clone())));
    let was_at: fn(&Caller, &String) -> bool = |it, address| it.address.as_ref() == Some(address);
    // 0.5.0 saved only the list that had the caller's address.
    let may_have_been_at =
        |it: &Caller, address: &String| it.address.is_none() && it.listed_among.contains(address);
    for fits in [was_at, may_have_been_at] {
        for (name, address) in names.iter_mut().zip(peers).filter(|it| it.0.is_none()) {
            let place = callers.iter().position(|it| fits(it, address));
            *name = place.map(|it| callers.remove(it).key.name);
        }
    }
    let has_answered = |it: &Caller| it.address.is_some() || !it.listed_among.is_empty();
    let unknown = names.iter().filter(|it| it.is_none()).count();
    if callers.iter().filter(|it| !has_answered(it)).count() <= unknown {
        callers.retain(has_answered);
    }
    callers
}

/// Such a `caller` must not count this node as its second copy. The nodes that this one lists may
/// vouch without either of the two.
pub fn is_unlisted(driver: &Driver, caller: &str) -> bool {
    unlisted_callers(driver).iter().any(|it| it.key.name == caller)
}

fn peer_addresses(driver: &Driver) -> Vec<String> {
    driver.peers().iter().map(|peer| peer.address.clone()).collect()
}

/// Those of them that could answer for the lab without a change that this node has confirmed.
fn awaited_callers(driver: &Driver) -> Vec<Caller> {
    let (mut unlisted, peers) = (unlisted_callers(driver), peer_addresses(driver));
    unlisted.retain(|caller| could_vouch_without_a_change(&caller.listed_among, &peers));
    unlisted
}

/// If so, the `caller` must not count this node as its second copy. It may never have met the dropped one.
pub fn has_dropped_another(driver: &Driver, caller: &str) -> bool {
    awaited_callers(driver).iter().any(|it| it.key.name != caller)
}

/// In words, if this node must take no change.
pub fn reason_to_hold_changes(driver: &Driver) -> Option<String> {
    if let Some(handover) = driver.storage().old_machines.open_handover() {
        return Some(handover);
    }
    let names =
        Vec::from_iter(awaited_callers(driver).into_iter().map(|it| it.key.name)).join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "this node's `peers` leave out {names}, which may still answer for the lab, so it confirms \
             no change. Start that node at an address in `peers`, or stop it and run `spectramesh lab \
             settle --old-machine-is-stopped`"
        )
    })
}

/// A node vouches together with all of its peers but one. So it hears of a change that two of them have.
/// A caller that was never listed is no dropped node, and one call must not stop the lab.
fn could_vouch_without_a_change(peers_then: &[String], peers_now: &[String]) -> bool {
    let has_only_shrunk =
        peers_now.len() < peers_then.len() && peers_now.iter().all(|it| peers_then.contains(it));
    !peers_then.is_empty() && (peers_now.is_empty() || !has_only_shrunk)
}

/// The nodes with which a dropped one may vouch as a pair. One that has never dialled is not waited for.
fn partners(driver: &Driver) -> Vec<Identity> {
    let callers = driver.storage().old_machines.callers().into_values();
    if driver.peers().len() > 1 { callers.map(|it| it.key).collect() } else { Vec::new() }
}

/// Notes which callers are listed, and forgets each unlisted one once all that could count on it have shut it out.
pub async fn review_callers_forever(driver: Arc<Driver>, directory: DirectoryClient) {
    let peers = peer_addresses(&driver);
    loop {
        let names = driver.query(|machine| machine.names_at_peers());
        if driver.storage().old_machines.note_listed(&names, &peers) {
            driver.storage().blocking(|disk| disk.old_machines.save_callers()).await;
        }
        let mut revoked = unlisted_callers(&driver);
        revoked.retain(|caller| directory.endpoint().has_shut_out(&caller.key));
        if !revoked.is_empty()
            && let Ok(awaited) =
                directory.unaware_of_revocations([].into(), &partners(&driver)).await
            && awaited.is_empty()
        {
            driver.storage().blocking(move |disk| disk.old_machines.forget_callers(&revoked)).await;
        }
        tokio::time::sleep(REVIEW_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unlisted_node_is_harmless_only_if_two_of_its_peers_get_every_change() {
        let list = |peers: &str| Vec::from_iter(peers.chars().map(String::from));
        let is_feared = |(then, now)| could_vouch_without_a_change(&list(then), &list(now));
        assert_eq!([("bc", "b"), ("bcd", "d"), ("", "")].map(is_feared), [false; 3]);
        let others = [("b", ""), ("bc", ""), ("b", "c"), ("bc", "d"), ("bc", "bd"), ("b", "b")];
        assert_eq!(others.map(is_feared), [true; 6]);
    }

    #[test]
    fn a_silent_address_excuses_no_caller_that_has_answered_at_another() {
        // Each caller's name and its address, and each of the peers with the name that has answered there.
        let unlisted = |callers: &[(&str, Option<&str>)], peers: &[(&str, Option<&str>)]| {
            let callers = callers.iter().map(|(name, address)| Caller {
                key: net::Identity::lab(*name, spectra::LabId(0), "hill"),
                listed_among: Vec::new(),
                address: address.map(String::from),
            });
            let (peers, names): (Vec<_>, _) = peers
                .iter()
                .map(|(address, name)| (address.to_string(), name.map(String::from)))
                .unzip();
            let all = unlisted_among(callers.collect(), &peers, names);
            String::from_iter(all.into_iter().map(|it| it.key.name))
        };
        let (b, c, new) = (("b", Some("1")), ("c", Some("2")), ("n", None));
        assert_eq!(unlisted(&[b, c], &[("2", Some("c")), ("3", None)]), "b");
        assert_eq!(unlisted(&[b, c], &[("1", None)]), "c");
        assert_eq!(unlisted(&[b, new], &[("1", None)]), "n");
        assert_eq!(unlisted(&[b, new], &[("1", None), ("3", None)]), "");
        assert_eq!(unlisted(&[b, c], &[("3", Some("b")), ("2", None)]), "");
    }

    #[test]
    fn a_caller_that_an_earlier_release_saved_is_excused_only_by_an_address_of_that_time() {
        let key = Identity::lab("b", spectra::LabId(0), "hill");
        let caller = Caller { key, listed_among: vec!["1".into()], address: None };
        let count =
            |peer: &str| unlisted_among(vec![caller.clone()], &[peer.into()], vec![None]).len();
        assert_eq!(["1", "2"].map(count), [0, 1]);
    }
}
