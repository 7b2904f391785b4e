//! Dialling every address in a lab's file, and sorting the failures by their causes.

use std::collections::BTreeMap;
use std::time::SystemTime;

use directory::{Cause, Replicas, unix_time};
use futures::future::join_all;
use net::{Endpoint, NetError, Service};
use node::config::LabConfig;

use crate::diagnosis::{Finding, date, ending_certificate};

const LONGEST_LAPSE_S: i64 = 90 * 86_400;

pub(super) async fn check(
    directory: &Replicas,
    lab: &LabConfig,
    endpoint: &Endpoint,
) -> Vec<Finding> {
    let singly = |all: &[String]| Vec::from_iter(all.iter().map(|it| vec![it.clone()]));
    let settings = [
        ("directory", directory.candidates(), Service::Directory),
        ("leaves", singly(&lab.leaves), Service::Search),
        ("peers", singly(&lab.peers), Service::Replication),
    ];
    let tries = settings.into_iter().flat_map(|(setting, nodes, service)| {
        nodes.into_iter().filter(|it| !it.is_empty()).map(move |addresses| async move {
            // Only a greeting shows whether the mesh accepts this certificate and this release.
            let outcome = match service {
                Service::Directory => endpoint.dial_any(&addresses, service).await.map(drop),
                _ => endpoint.knock(&addresses[0], service).await,
            };
            (setting, addresses.join(" or "), outcome)
        })
    });
    let outcomes = join_all(tries).await;
    let errors = || outcomes.iter().filter_map(|(.., outcome)| outcome.as_ref().err());

    let replicas = || outcomes.iter().filter(|it| it.0 == "directory").map(|(.., outcome)| outcome);
    let overdue = Vec::from_iter(errors().filter_map(NetError::seconds_out_of_date));
    if replicas().all(Result::is_err) && overdue.len() > 1 {
        return vec![all_out_of_date(&overdue, unix_time(endpoint.expires()))];
    }
    let ending = ending_certificate(unix_time(endpoint.expires()));
    if !endpoint.is_valid() {
        let files = endpoint.config();
        let (own, authority) = (files.certificate.display(), files.authority.display());
        let what = format!("{own} is not valid yet, or was not issued by {authority}");
        return vec![ending.unwrap_or_else(|| Finding::new(Cause::Certificate, what))];
    }
    let revoked = NetError::Revoked(endpoint.identity().to_string()).to_string();
    if errors().any(|error| matches!(error, NetError::Refused(why) if *why == revoked)) {
        let what =
            "the mesh turns its certificate away: that or the lab was revoked, or the lab left";
        return vec![Finding::new(Cause::Revoked, what)];
    }

    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for (setting, address, outcome) in &outcomes {
        let Err(error) = outcome else { continue };
        let (cause, what) = match error {
            NetError::Proxy { problem, .. } => (Cause::Proxy, problem.clone()),
            NetError::Dial { problem, .. } => (Cause::Address, problem.clone()),
            NetError::NotListening(_) => (Cause::Address, "nothing listens there".to_owned()),
            NetError::Version { .. } => (Cause::Outdated, error.to_string()),
            NetError::Tls(_) => (
                Cause::Address,
                format!(
                    "what answers has no good certificate of this node's mesh ({error}). It may be \
                     another server or mesh, or a proxy that opens TLS"
                ),
            ),
            _ => (Cause::Address, error.to_string()),
        };
        let cause =
            if (*setting, cause) == ("peers", Cause::Address) { Cause::NoPeer } else { cause };
        by_cause.entry((cause, what)).or_default().push(format!("{address} (in `{setting}`)"));
    }
    let finding = |((cause, what), addresses): ((Cause, String), Vec<String>)| {
        Finding::new(cause, format!("it cannot use {}: {what}", addresses.join(", ")))
    };
    by_cause.into_iter().map(finding).chain(ending).collect()
}

/// No other clock can be asked. But the certificates of a mesh's first nodes all end on one day, and
/// nobody leaves those nodes running for long after that.
fn all_out_of_date(overdue_s: &[i64], own_end: i64) -> Finding {
    let now = unix_time(SystemTime::now());
    let clock = format!("this machine's clock says {}", date(now));
    let Some(lapsed_s) = overdue_s.iter().filter(|it| (0..LONGEST_LAPSE_S).contains(it)).min()
    else {
        let what = format!("{clock}, and by that time the mesh's certificates are not valid");
        return Finding::new(Cause::Clock, what);
    };
    let own = if own_end < now { ", and this node's has ended too" } else { "" };
    let what =
        format!("the certificates of the mesh's own nodes ended at {}{own}", date(now - lapsed_s));
    Finding::new(Cause::Certificate, what).advising(format!(
        "The administrator runs `spectramesh admin certify` for each of them, and `admin invite \
         --replace` for each lab's node whose certificate has ended. But {clock}, so if that is \
         wrong, only set the clock."
    ))
}
