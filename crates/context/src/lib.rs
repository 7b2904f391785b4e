//! What a curator says of a deposit's sample, and which deposits a researcher asks for. No I/O.

mod deposit_context;
mod field;
mod filter;
mod keys;
mod place;
mod table;
mod vocabulary;

pub use deposit_context::DepositContext;
pub use field::{Field, InvalidContext};
pub use filter::ContextFilter;
pub use place::countries_of;
pub use table::ContextTable;
pub use vocabulary::{in_words, name_of, term_from, terms, unknown_terms};
