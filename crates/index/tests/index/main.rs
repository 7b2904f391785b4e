//! The index through its public interface.

mod exactness;
mod extremes;
mod fixture;
mod hostile;
mod storage;
