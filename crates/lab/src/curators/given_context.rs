//! What a receipt says of the context that came with an upload.

use api::ContextFields;
use context::unknown_terms;
use library::Digest;

use crate::machine::{GivenContext, LabMachine, Refusal};

/// The context that a saved deposit has, and what its curator should know of that.
pub fn report(
    machine: &LabMachine,
    digest: Digest,
    given: &GivenContext,
) -> (ContextFields, Vec<String>) {
    if machine.has_lost_context(&digest) {
        return (Default::default(), vec![Refusal::ContextLost.to_string()]);
    }
    let kept = machine.context_of(&digest).map(|it| it.context.clone()).unwrap_or_default();
    if given.context.is_empty() && kept.without(&given.not_inherited) == kept {
        return (kept.to_map(), Vec::new());
    }
    let mut warnings = unknown_terms(&kept);
    if kept != given.context {
        warnings.push(
            "this deposit has another context already, and keeps it. To correct that, run \
             `spectramesh lab context` (PUT /v1/deposits/N/context)"
                .to_owned(),
        );
    }
    (kept.to_map(), warnings)
}
