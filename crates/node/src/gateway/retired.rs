//! Which retired deposits an answer lists, and `GET /v1/retired` for the rest.

use std::collections::BTreeMap;
use std::sync::Arc;

use api::{MAX_LISTED_RETIREMENTS, OmittedList, Problem, RetiredList, RetiredRequest};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::response::Response;
use search::{Member, Retirements};

use super::{Gateway, caller, directory_reads};

const READ_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
/// What a listed deposit and an omitted list take in an answer, at most and as a rule.
const LISTED_BYTES: usize = 11;
const OMITTED_BYTES: usize = 64;

/// An answer's `retired` and `retired_omitted`.
#[derive(Default)]
pub(super) struct RetiredLists<'a> {
    pub listed: BTreeMap<&'a str, Vec<u32>>,
    pub omitted: BTreeMap<&'a str, OmittedList>,
}

impl<'a> RetiredLists<'a> {
    /// If there are too many, each lab has an equal share, so that none can crowd out the others.
    pub fn of(covered: impl Iterator<Item = &'a Member>) -> RetiredLists<'a> {
        // With `as_of`, a lab may have retired deposits beyond the count that it is covered at.
        let counts = covered.map(|member| (member, member.retired.count_through(member.deposits)));
        let counts = Vec::from_iter(counts.filter(|(_, count)| *count > 0));
        let total: usize = counts.iter().map(|(_, count)| count).sum();
        let share = match total <= MAX_LISTED_RETIREMENTS {
            true => total,
            false => MAX_LISTED_RETIREMENTS / counts.len(),
        };
        let mut lists = RetiredLists::default();
        for (Member { name, retired, deposits, .. }, count) in counts {
            if count <= share {
                lists.listed.insert(name, retired.through(*deposits));
            } else {
                lists.omitted.insert(name, OmittedList { count, version: version_of(retired) });
            }
        }
        lists
    }

    /// What they may take in an answer over these labs.
    pub fn usual_bytes(roster: impl Iterator<Item = &'a Member>) -> usize {
        let add = |(labs, total), member: &Member| (labs + 1, total + member.retired.len());
        let (labs, total) = roster.fold((0, 0), add);
        let omitted = if total > MAX_LISTED_RETIREMENTS { labs } else { 0 };
        total.min(MAX_LISTED_RETIREMENTS) * LISTED_BYTES + omitted * OMITTED_BYTES
    }
}

fn version_of(retired: &Retirements) -> String {
    format!("{}-{:08x}", retired.len(), retired.checksum())
}

fn at_version<'a>(retired: &'a Retirements, version: &str) -> Option<&'a [u32]> {
    let (length, checksum) = version.split_once('-')?;
    retired.as_it_was(length.parse().ok()?, u32::from_str_radix(checksum, 16).ok()?)
}

pub(super) async fn list(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<RetiredRequest>, QueryRejection>,
    request: Request,
) -> Result<Response, Problem> {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, _| async move {
        let Query(RetiredRequest { lab, version }) = query.map_err(|error| {
            Problem::bad_request(format!("{error}; give a lab and a version of `retired_omitted`"))
        })?;
        let lists = || gateway.directory_cache.read().view.retirements_of(&lab);
        // A lab may have named a retirement a moment before the view has it.
        let length = version.split_once('-').and_then(|(length, _)| length.parse().ok());
        if lists().iter().map(|retired| retired.len()).max() < length {
            directory_reads::renew_within(gateway, READ_TIMEOUT).await;
        }
        let known = lists();
        let bytes = known.iter().map(|retired| retired.len() * LISTED_BYTES).max().unwrap_or(0);
        // The list is copied, and its JSON grows by doubling.
        caller.claim_more(bytes * 5 / 2)?;
        let write = || {
            let retired = known.iter().find_map(|retired| at_version(retired, &version))?.to_vec();
            Some(serde_json::to_vec(&RetiredList { retired }).expect("it is plain data"))
        };
        let json =
            gateway.shares.turns.parse(&caller.researcher, bytes, None, || Ok(write())).await?;
        caller.reply(json.ok_or_else(|| {
            Problem::not_found(
                "this gateway knows no such list; ask the one that gave the answer, or search again",
            )
        })?)
    });
    answering.await
}

#[cfg(test)]
mod tests {
    use super::*;

    fn member(name: &str, deposits: u32, retired: u32) -> Member {
        let (id, name, contact) = (spectra::LabId(0), name.into(), "".into());
        let retired = Vec::from_iter((1..=retired).rev()).into();
        Member {
            id,
            name,
            contact,
            deposits,
            retired,
            history: Default::default(),
            is_confirmed: true,
        }
    }

    #[test]
    fn ten_thousand_are_all_listed_and_those_beyond_the_count_do_not_count() {
        let labs = [member("dale", 9, 2), member("hill", 9_998, 50_000), member("moor", 5, 0)];
        let RetiredLists { listed, omitted } = RetiredLists::of(labs.iter());
        assert_eq!((&listed["dale"], listed["hill"].len(), listed.len()), (&vec![2, 1], 9_998, 2));
        assert!(omitted.is_empty());
    }

    #[test]
    fn beyond_that_a_long_list_is_omitted_and_can_be_had_by_its_version() {
        let labs = [member("dale", 9, 2), member("hill", 9_999, 9_999)];
        let RetiredLists { listed, omitted } = RetiredLists::of(labs.iter());
        assert_eq!(listed, [("dale", vec![2, 1])].into());
        let (OmittedList { count, version }, then) = (&omitted["hill"], &labs[1].retired);
        let later = Retirements::from([then, &[10_000][..]].concat());
        assert_eq!((*count, at_version(&later, version)), (9_999, Some(&then[..])));
        assert_eq!(at_version(then, &version_of(&later)), None);
    }
}
