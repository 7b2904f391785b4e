//! What a curator says of a deposit's sample, and which deposits a researcher asks for. No I/O.

mod deposit_context;
mod field;
mod filter;

pub use deposit_context::DepositContext;
pub use field::{Field, InvalidContext};
pub use filter::ContextFilter;
