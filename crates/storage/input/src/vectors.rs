//! Loops compiled twice: for every processor, and for those that have AVX2.
//!
//! Plain x86-64 has narrow vectors that cannot compare 64 bits. Both copies come from the same source,
//! so they give the same result.

/// Evaluates a block. What it calls gains only if it is inlined.
macro_rules! vectorised {
    ($block:block) => {
        $crate::vectors::dispatch(
            #[inline(always)]
            || $block,
        )
    };
}
pub(crate) use vectorised;

#[inline(always)]
#[allow(unsafe_code)]
pub fn dispatch<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2") {
        #[target_feature(enable = "avx2,bmi2")]
        fn wide<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: the processor has just been found to have these instructions.
        return unsafe { wide(work) };
    }
    work()
}
