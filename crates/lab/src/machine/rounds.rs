//! Waiting for work that is done again and again, one round at a time, such as saving a file.

/// Stands for the first round that begins after it was given. Any later round will do too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

impl Ticket {
    pub const FIRST: Ticket = Ticket(1);

    pub fn next(self) -> Ticket {
        Ticket(self.0 + 1)
    }

    pub fn number(self) -> u64 {
        self.0
    }
}

#[derive(Default)]
pub struct Rounds {
    begun: Ticket,
    succeeded: Ticket,
    failed: Ticket,
    is_awaited: bool,
}

impl Rounds {
    /// Asks for one more round.
    pub fn ask(&mut self) -> Ticket {
        self.is_awaited = true;
        self.begun.next()
    }

    /// For a caller to whom the latest round is as good as a new one.
    pub fn latest(&self) -> Ticket {
        self.begun
    }

    /// Whether somebody has asked since the latest round began.
    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub fn begin(&mut self) {
        (self.begun, self.is_awaited) = (self.begun.next(), false);
    }

    pub fn end(&mut self, has_succeeded: bool) {
        *if has_succeeded { &mut self.succeeded } else { &mut self.failed } = self.begun;
    }

    /// Whether a round for the ticket has succeeded, or nothing if none has ended.
    pub fn outcome(&self, ticket: Ticket) -> Option<bool> {
        (ticket <= self.succeeded.max(self.failed)).then_some(ticket <= self.succeeded)
    }
}
