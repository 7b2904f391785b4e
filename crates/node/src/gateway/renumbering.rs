//! `POST /v1/renumbered`: telling a restore of the directory from a mere restart, lab by lab.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use api::{Problem, Renumbered, RenumberedRequest};
use axum::extract::{Request, State};
use axum::response::Response;
use directory::{DirectoryClient, Era, EraEnds};
use tokio::sync::watch;

use super::{Gateway, caller};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// An era, and how those before it ended.
#[derive(Clone, Default)]
pub(super) struct History {
    current: Era,
    ends: Arc<EraEnds>,
}

impl History {
    fn renumbered(&self, RenumberedRequest { eras, counts }: RenumberedRequest) -> Renumbered {
        // An era's name can be spelt in many ways, and each is looked at only once.
        let parse = |name: &String| u64::from_str_radix(name, 16).ok().map(Era::numbered);
        let mut eras = BTreeSet::from_iter(eras.iter().map(parse));
        eras.remove(&Some(self.current));
        let ends: Option<Vec<_>> = eras.into_iter().map(|era| self.ends.of(era?)).collect();
        let is_kept = |lab: &String, count: u32| {
            ends.as_ref().is_some_and(|ends| ends.iter().all(|end| end.get(lab) >= Some(&count)))
        };
        let lost = counts.into_iter().filter(|(lab, count)| *count > 0 && !is_kept(lab, *count));
        Renumbered { labs: lost.map(|(lab, _)| lab).collect() }
    }
}

/// Reads the history once in each era that the gateway has `heard` of. So no researcher's request
/// reaches the directory, or needs it to be up.
pub(super) async fn follow(
    gateway: Arc<Gateway>,
    directory: DirectoryClient,
    mut heard: watch::Receiver<Era>,
) {
    while heard.changed().await.is_ok() {
        match directory.era_ends().await {
            Ok((current, ends)) => *gateway.history.write() = History { current, ends },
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
        if history.current != *gateway.latest_era.borrow() {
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
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_count_stands_if_every_earlier_era_ended_with_as_many() {
        let ends = json!([[10, {"dale": 5, "hill": 2}], [11, {"dale": 5, "hill": 7, "moor": 1}]]);
        let history = History { current: Era::numbered(12), ends: from_value(ends).unwrap() };
        let renumbered = |eras: &[&str]| {
            let counts = json!({"dale": 5, "hill": 3, "moor": 1, "new": 0});
            let request = from_value(json!({"eras": eras, "counts": counts})).unwrap();
            Vec::from_iter(history.renumbered(request).labs)
        };
        assert!(renumbered(&["b", "c"]).is_empty());
        assert_eq!(renumbered(&["a", "b"]), ["hill", "moor"]);
        assert_eq!(renumbered(&["d", "c"]), ["dale", "hill", "moor"]);
        assert_eq!(renumbered(&["no era", "c"]), ["dale", "hill", "moor"]);
    }
}
