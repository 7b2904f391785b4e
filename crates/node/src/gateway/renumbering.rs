//! `POST /v1/renumbered`: telling a restore of the directory from a mere restart, lab by lab.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use api::{Problem, Renumbered, RenumberedRequest};
use axum::extract::{Request, State};
use axum::response::Response;
use directory::{Delta, DirectoryClient, Era, EraEnds, HeldRevocations};
use tokio::sync::watch;

use super::era_name::{EraName, Labs};
use super::{Gateway, caller};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// All that the pages tell of when the eras' ends may have changed.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Numbering {
    era: Era,
    /// The labs whose numbers were ever given anew, and whether each is confirmed in this era. Until
    /// then an operator may settle a dispute, which lowers their counts of earlier eras.
    renumbered: BTreeMap<String, bool>,
}

impl Numbering {
    /// Says whether it has changed. What is `held` includes the page's revocations.
    pub fn note(&mut self, page: &Delta, held: &HeldRevocations) -> bool {
        let mut has_changed = std::mem::replace(&mut self.era, page.cursor.era) != page.cursor.era;
        if has_changed {
            self.renumbered.values_mut().for_each(|is_confirmed| *is_confirmed = false);
        }
        for lab in page.labs.iter().filter(|lab| held.is_renumbered(lab.id)) {
            let before = self.renumbered.insert(lab.name.clone(), lab.is_confirmed);
            has_changed |= before != Some(lab.is_confirmed);
        }
        has_changed
    }
}

/// How the eras before the `current` one ended.
#[derive(Clone, Default)]
pub(super) struct History {
    current: Numbering,
    ends: Arc<EraEnds>,
}

impl History {
    fn renumbered(&self, RenumberedRequest { eras, counts }: RenumberedRequest) -> Renumbered {
        let eras = self.known_eras(&eras);
        let is_kept = |lab: &str, count| {
            let holds = |(era, in_doubt): (&Era, &Labs)| self.holds(*era, *in_doubt, lab, count);
            eras.as_ref().is_some_and(|all| all.iter().all(holds))
        };
        let lost = counts.into_iter().filter(|(lab, count)| *count > 0 && !is_kept(lab, *count));
        Renumbered { labs: lost.map(|(lab, _)| lab).collect() }
    }

    /// An era has many names, and each is looked at only once. Nothing if one is not known.
    fn known_eras(&self, names: &BTreeSet<String>) -> Option<BTreeMap<Era, Labs>> {
        let is_known = |era| era == self.current.era || self.ends.of(era).is_some();
        let mut all = BTreeMap::<_, Labs>::new();
        for name in names {
            let name = EraName::parse(name).filter(|name| is_known(name.era))?;
            all.entry(name.era).or_default().add(name.in_doubt);
        }
        Some(all)
    }

    /// Whether the lab's first `count` deposits are now what they were in that era. Of a lab that
    /// was in doubt, that is known only for those with which the era began.
    fn holds(&self, era: Era, in_doubt: Labs, lab: &str, count: u32) -> bool {
        let has_all = |counts: &BTreeMap<String, u32>| counts.get(lab) >= Some(&count);
        if in_doubt.may_have(lab) {
            !self.current.renumbered.contains_key(lab) && self.ends.before(era).is_some_and(has_all)
        } else {
            self.ends.of(era).is_none_or(has_all)
        }
    }
}

/// Reads the history whenever the gateway has `heard` that it may have changed. So no researcher's
/// request reaches the directory, or needs it to be up.
pub(super) async fn follow(
    gateway: Arc<Gateway>,
    directory: DirectoryClient,
    mut heard: watch::Receiver<Numbering>,
) {
    while heard.changed().await.is_ok() {
        let renumbered = heard.borrow_and_update().renumbered.clone();
        match directory.era_ends().await {
            Ok((era, ends)) => {
                *gateway.history.write() = History { current: Numbering { era, renumbered }, ends };
            }
            Err(_) => {
                tokio::time::sleep(ASK_AGAIN_AFTER).await;
                heard.mark_changed();
            }
        }
    }
}

pub(super) async fn answer(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let history = gateway.history.read().clone();
        if history.current != *gateway.numbering.borrow() {
            return Err(Problem::unavailable("the gateway has not yet heard what a restart kept"));
        }
        let compare = |body: &[u8]| {
            let request = serde_json::from_slice(body).map_err(|error| {
                let error = error.to_string();
                Problem::bad_request(format!("give `eras` and `counts`: {error:.500}"))
            })?;
            Ok(serde_json::to_vec(&history.renumbered(request)).expect("it is plain data"))
        };
        let json = caller.read(gateway, body, compare).await?;
        caller.reply(json)
    });
    answering.await
}

#[cfg(test)]
mod tests {
    use search::{EraId, Member};
    use serde_json::{from_value, json};
    use spectra::LabId;

    use super::*;

    fn renumbered_with(renumbered: &[&str], eras: &[&str]) -> Vec<String> {
        let ends = json!([[10, {"dale": 5, "hill": 2}], [11, {"dale": 5, "hill": 7, "moor": 1}]]);
        let renumbered = renumbered.iter().map(|&lab| (lab.into(), false)).collect();
        let current = Numbering { era: Era::numbered(12), renumbered };
        let history = History { current, ends: from_value(ends).unwrap() };
        let counts = json!({"dale": 5, "hill": 3, "moor": 1, "new": 0});
        let request = from_value(json!({"eras": eras, "counts": counts})).unwrap();
        Vec::from_iter(history.renumbered(request).labs)
    }

    fn renumbered(eras: &[&str]) -> Vec<String> {
        renumbered_with(&[], eras)
    }

    /// The era of an answer that covers one lab, on its own word.
    fn on_the_word_of(lab: &str, era: u64, files: u8) -> String {
        let member = Member {
            id: LabId(0),
            name: lab.into(),
            contact: "".into(),
            deposits: 3,
            history: spectra::History { deposits: 3, hash: [files; 8] },
            retired: Default::default(),
            is_confirmed: false,
        };
        EraName::of(EraId(era), [&member].into_iter()).to_string()
    }

    #[test]
    fn a_count_stands_if_every_earlier_era_ended_with_as_many() {
        assert!(renumbered(&["b", "c"]).is_empty());
        assert_eq!(renumbered(&["a", "b"]), ["hill", "moor"]);
        assert_eq!(renumbered(&["d", "c"]), ["dale", "hill", "moor"]);
        assert_eq!(renumbered(&["no era", "c"]), ["dale", "hill", "moor"]);
    }

    #[test]
    fn a_labs_own_word_stands_only_for_what_its_era_began_with() {
        assert_eq!(renumbered(&[&on_the_word_of("hill", 11, 1), "b"]), ["hill"]);
        assert!(renumbered(&[&on_the_word_of("hill", 12, 1), "b"]).is_empty());
        let after_a_restart = on_the_word_of("dale", 11, 1);
        assert!(renumbered(&[&after_a_restart, "c"]).is_empty());
        assert_eq!(renumbered_with(&["dale"], &[&after_a_restart, "c"]), ["dale"]);
        assert_ne!(after_a_restart, on_the_word_of("dale", 11, 2));
    }
}
