//! The context that comes with an upload.

use std::sync::Arc;

use api::ContextFields;
use context::{DepositContext, Field, unknown_terms};
use library::Digest;

use crate::driver::Driver;
use crate::machine::{ContextOf, Refusal, Request, Response};

#[derive(Clone)]
pub struct GivenContext {
    pub driver: Arc<Driver>,
    pub context: DepositContext,
    /// The fields that the upload names, with a value or empty.
    pub named: Vec<Field>,
}

impl GivenContext {
    /// Blocks. A deposit that is given no context takes that of the one that it `replaces`, but for
    /// the fields that are given empty.
    pub fn save_before_file(
        &self,
        digest: Digest,
        replaces: Option<&Digest>,
    ) -> Result<(), Refusal> {
        let inherited = replaces.and_then(|old| self.held(old)).filter(|_| self.context.is_empty());
        let context = match &inherited {
            Some(old) => old.without(&self.named),
            None => self.context.clone(),
        };
        // Saved even if nothing is left, so that an old script cannot give the field again.
        let is_emptied = inherited.is_some_and(|old| old != context);
        // An earlier upload that failed may have left one. After a withdrawal, only a peer may have it.
        let is_revival = replaces.is_some_and(|old| self.driver.query(|it| it.is_withdrawn(old)));
        if !context.is_empty() || is_emptied || is_revival || self.held(&digest).is_some() {
            let saving = set(&self.driver, ContextOf::Upload(digest), context);
            tokio::runtime::Handle::current().block_on(saving)?;
        }
        Ok(())
    }

    /// Waits for the deposit's number. Returns the context that it then has, and what its curator should know of that.
    pub async fn confirm(&self, digest: Digest) -> Result<(ContextFields, Vec<String>), Refusal> {
        if self.context.is_empty() {
            return Ok((self.held(&digest).unwrap_or_default().to_map(), Vec::new()));
        }
        let mut changes = self.driver.status();
        while self.driver.query(|machine| machine.record_of(&digest).is_none()) {
            changes.changed().await.expect("the driver is alive");
        }
        let kept = set(&self.driver, ContextOf::Upload(digest), self.context.clone()).await?;
        let mut warnings = unknown_terms(&kept);
        if kept != self.context {
            warnings.push(
                "this deposit has another context already, and keeps it. To correct that, run \
                 `spectramesh lab context` (PUT /v1/deposits/N/context)"
                    .to_owned(),
            );
        }
        Ok((kept.to_map(), warnings))
    }

    fn held(&self, digest: &Digest) -> Option<DepositContext> {
        self.driver.query(|machine| Some(machine.context_of(digest)?.context.clone()))
    }
}

pub async fn set(
    driver: &Arc<Driver>,
    subject: ContextOf,
    context: DepositContext,
) -> Result<DepositContext, Refusal> {
    match driver.request(Request::SetContext(subject, context)).await? {
        Response::Context(context) => Ok(context),
        _ => unreachable!("a change of context is answered with the context"),
    }
}
