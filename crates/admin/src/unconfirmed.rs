//! How the registrar tells `join` that the revocation of the node's earlier key is not settled: in a
//! line before the certificate.

use std::collections::BTreeSet;

const LABEL: &str = "Unconfirmed: ";

/// The nodes that have not confirmed or saved a revocation. Empty if the directory could not say.
pub type Unconfirmed = BTreeSet<String>;

pub(crate) fn attach(nodes: &Unconfirmed, certificate: &str) -> String {
    format!("{LABEL}{}\n{certificate}", serde_json::json!(nodes))
}

pub(crate) fn detach(text: &str) -> (Option<Unconfirmed>, &str) {
    let parts = text.strip_prefix(LABEL).and_then(|rest| rest.split_once('\n'));
    parts.map_or((None, text), |(nodes, certificate)| {
        (Some(serde_json::from_str(nodes).unwrap_or_default()), certificate)
    })
}
