//! Asking for memory before it is needed. A line takes 300 ns to arrive, and 5 ns when many do.

pub(crate) const LINE: usize = 64;

#[inline(always)]
pub(crate) fn line(address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch reads nothing, whatever the address.
    #[allow(unsafe_code, unused_unsafe)]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // Not the hint for the second-level cache: an EPYC ignores that for minutes at a time.
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address));
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch reads nothing, whatever the address.
    #[allow(unsafe_code)]
    unsafe {
        std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, readonly));
    }
    let _ = address;
}

#[inline(always)]
pub(crate) fn begin_look_ups([a, b, c, d]: [usize; 4]) {
    #[allow(unsafe_code)]
    unsafe {
        std::arch::asm!(
            "call 4f",
            "2: prefetcht0 ({a})", "prefetcht0 ({b})", "prefetcht0 ({c})", "prefetcht0 ({d})",
            "3: lfence", "jmp 3b",
            "4: imul $0, {d}, {d}", "add $(5f - 2b), {d}", "add {d}, (%rsp)", "ret",
            "5:",
            a = in(reg) a, b = in(reg) b, c = in(reg) c, d = inout(reg) d => _,
            options(att_syntax, nomem),
        );
    }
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

#[inline(always)]
pub(crate) fn aside<const N: usize, const DELAY: usize>(origin: usize, lines: &[u32; 4]) {
    #[allow(unsafe_code)]
    unsafe {
        std::arch::asm!(
            "call 4f",
            "2:", ".set at, 0", ".rept {n}", "movslq at({lines}), {t}", "shl $6, {t}", "prefetcht0 ({origin},{t})", ".set at, at + 4", ".endr",
            "int3",
            "4: lea 5f(%rip), {t}", ".rept {delay}", "imul $1, {t}, {t}", ".endr", "mov {t}, (%rsp)", "ret",
            "5:",
            origin = in(reg) origin, lines = in(reg) lines, t = out(reg) _, n = const N, delay = const DELAY,
            options(att_syntax, readonly),
        );
    }
}

#[inline(always)]
pub(crate) fn ready<const DELAY: usize>([d, c, b, a]: [usize; 4]) {
    unsafe {
        std::arch::asm!("call 4f", "2:", "prefetcht0 ({d})", "prefetcht0 ({c})", "prefetcht0 ({b})", "prefetcht0 ({a})",  "int3",
            "4: and $0, {a}", ".rept {delay}", "imul $1, {a}, {a}", ".endr", "add $(5f - 2b), {a}", "add {a}, (%rsp)", "ret", "5:",
            a = inout(reg) a => _, d = in(reg) d, c = in(reg) c, b = in(reg) b,  delay = const DELAY, options(att_syntax, nomem));
    }
}

#[inline(always)]
pub(crate) fn six([f, e, d, c, b, a]: [usize; 6]) {
    unsafe {
        std::arch::asm!("call 4f", "2:", "prefetcht0 ({f})", "prefetcht0 ({e})", "prefetcht0 ({d})", "prefetcht0 ({c})", "prefetcht0 ({b})", "prefetcht0 ({a})",  "int3",
            "4: and $0, {a}", ".rept {delay}", "imul $1, {a}, {a}", ".endr", "add $(5f - 2b), {a}", "add {a}, (%rsp)", "ret", "5:",
            a = inout(reg) a => _, f = in(reg) f, e = in(reg) e, d = in(reg) d, c = in(reg) c, b = in(reg) b,  delay = const 1, options(att_syntax, nomem));
    }
}
