//! Lets a program exit while its Kafka clients are still running.

/// OpenSSL would free its tables as the process exits, while other threads may still be using them.
#[allow(unsafe_code)]
pub fn keep_openssl_at_exit() {
    const NO_ATEXIT: u64 = 0x8_0000;
    #[link(name = "crypto")]
    unsafe extern "C" {
        fn OPENSSL_init_crypto(options: u64, settings: *const std::ffi::c_void) -> std::ffi::c_int;
    }
    // SAFETY: the settings may be null, and it may be called any number of times.
    unsafe { OPENSSL_init_crypto(NO_ATEXIT, std::ptr::null()) };
}
