//! What a receipt says of the context that came with an upload.

use api::ContextFields;
use context::{DepositContext, unknown_terms};

use crate::machine::{GivenContext, Refusal};

/// The context that a saved deposit has `kept`, unless it is lost, and what its curator should know of that.
pub fn report(kept: Option<&DepositContext>, given: &GivenContext) -> (ContextFields, Vec<String>) {
    let Some(kept) = kept else {
        return (Default::default(), vec![Refusal::ContextLost.to_string()]);
    };
    if given.context.is_empty() && kept.without(&given.not_inherited) == *kept {
        return (kept.to_map(), Vec::new());
    }
    let mut warnings = unknown_terms(kept);
    if *kept != given.context {
        warnings.push(
            "this deposit has another context already, and keeps it. To correct that, run \
             `spectramesh lab context` (PUT /v1/deposits/N/context)"
                .to_owned(),
        );
    }
    (kept.to_map(), warnings)
}
