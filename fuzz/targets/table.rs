#![no_main]
libfuzzer_sys::fuzz_target!(|bytes| {
    tidewater_fuzz::decoders::table(bytes);
});
