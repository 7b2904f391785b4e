//! Asking for memory before it is needed. A line takes 300 ns to arrive, and 5 ns when many do.

pub(crate) const LINE: usize = 64;

/// The cache into which a line is fetched, on x86-64.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Hint {
    #[default]
    FirstLevel,
    /// Some processors can have more such requests under way, and some ignore them.
    SecondLevel,
}

impl Hint {
    pub fn other(self) -> Hint {
        if self == Hint::FirstLevel { Hint::SecondLevel } else { Hint::FirstLevel }
    }
}

#[inline(always)]
pub(crate) fn line(address: usize) {
    line_with(Hint::FirstLevel, address);
}

#[inline(always)]
pub(crate) fn line_with(hint: Hint, address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch reads nothing, whatever the address.
    #[allow(unsafe_code, unused_unsafe)]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
        match hint {
            Hint::FirstLevel => _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)),
            Hint::SecondLevel => _mm_prefetch::<_MM_HINT_T1>(std::ptr::without_provenance(address)),
        }
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch reads nothing, whatever the address.
    #[allow(unsafe_code)]
    unsafe {
        std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, readonly));
    }
    let _ = (hint, address);
}

/// Asks for the first and the last of so many bytes, which need not start on a line.
#[inline(always)]
pub(crate) fn ends<const BYTES: usize>(address: usize) {
    line(address);
    line(address.wrapping_add(BYTES - 1));
}

#[inline(always)]
pub(crate) fn address_of<T: ?Sized>(value: &T) -> usize {
    std::ptr::from_ref(value).addr()
}

/// Asks for the line in which `value` starts.
#[inline(always)]
pub(crate) fn start<T: ?Sized>(value: &T) {
    line(address_of(value));
}

/// Asks for all of `value`.
#[inline(always)]
pub(crate) fn whole<T: ?Sized>(value: &T) {
    let (start, bytes) = (address_of(value), size_of_val(value));
    (0..bytes).step_by(LINE).for_each(|offset| line(start + offset));
    line(start + bytes.saturating_sub(1));
}
