#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| tallyport_simulator::fuzz(input));
