//! The context that comes with an upload.

use std::sync::Arc;
use std::time::Duration;

use api::ContextFields;
use context::{DepositContext, Field, unknown_terms};
use directory::RecordedDeposit;
use library::Digest;
use spectra::ShortDigest;
use tokio::time::timeout;

use crate::driver::Driver;
use crate::machine::{ContextOf, LabMachine, Refusal, Request, Response};

const LOOK_EVERY: Duration = Duration::from_millis(10);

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
        replaces: Option<(&Digest, ShortDigest)>,
    ) -> Result<(), Refusal> {
        let subject = match replaces {
            Some((&old, name)) => {
                ContextOf::Replacement { new: digest, old, name, emptied: self.named.clone() }
            }
            // An earlier upload that failed may have left one.
            None if self.context.is_empty() && self.held(&digest).is_none() => return Ok(()),
            None => ContextOf::Upload(digest),
        };
        let saving = set(&self.driver, subject, self.context.clone());
        tokio::runtime::Handle::current().block_on(saving).map(drop)
    }

    /// Waits for the deposit's number. Returns the context that it then has, and what its curator should know of that.
    pub async fn confirm(&self, digest: Digest) -> Result<(ContextFields, Vec<String>), Refusal> {
        // A replacement may inherit until it is published.
        let is_final = |machine: &LabMachine| {
            let published = |old: &RecordedDeposit| machine.replacement_of(old.digest);
            machine.record_of(&digest).is_some_and(|own| {
                machine
                    .replaced_record(&digest)
                    .is_none_or(|old| published(old) >= Some(own.number))
            })
        };
        let mut changes = self.driver.status();
        while !self.driver.query(is_final) {
            // A publication changes nothing in the status.
            let _ = timeout(LOOK_EVERY, changes.changed()).await;
        }
        let kept = match self.context.is_empty() {
            true => self.held(&digest).unwrap_or_default(),
            false => set(&self.driver, ContextOf::Upload(digest), self.context.clone()).await?,
        };
        if self.driver.query(|machine| machine.has_lost_context(&digest)) {
            return Ok((Default::default(), vec![Refusal::ContextLost.to_string()]));
        }
        if self.context.is_empty() && kept.without(&self.named) == kept {
            return Ok((kept.to_map(), Vec::new()));
        }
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
