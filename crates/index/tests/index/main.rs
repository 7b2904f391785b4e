//! The index through its public interface.

mod exactness;
mod fixture;
mod hostile;
mod storage;
