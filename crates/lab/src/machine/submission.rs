//! A file that is to get its number.

use context::{DepositContext, Field};
use directory::{Era, NewDeposit};

/// Its file is durable in this node's log.
#[derive(Clone, Debug)]
pub struct Submission {
    pub deposit: NewDeposit,
    /// Without one, it keeps any context that it had under a number which was lost.
    pub context: Option<GivenContext>,
    /// From level 17 it gets no number if the lab has removed a deposit since.
    pub judged_at: Option<LedgerState>,
    /// It was compared with the lab's deposits, so it also gets none if another such upload has since.
    /// A replacement always counts as compared.
    pub is_compared: bool,
    /// It may replace a deposit that is withdrawn or retired.
    pub revives: bool,
}

/// What an upload says of its context.
#[derive(Clone, Debug, Default)]
pub struct GivenContext {
    /// If it is empty, a replacement takes that of the deposit which it replaces.
    pub context: DepositContext,
    /// But not these fields, or only not this value of one.
    pub not_inherited: Vec<(Field, Option<String>)>,
}

/// How much a ledger had when an upload was judged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LedgerState {
    pub(super) era: Option<Era>,
    pub(super) records: u32,
    pub(super) retired: u32,
}

impl Submission {
    /// With no context and no condition of its own.
    pub fn of(deposit: NewDeposit) -> Submission {
        Submission { deposit, context: None, judged_at: None, is_compared: false, revives: false }
    }
}
