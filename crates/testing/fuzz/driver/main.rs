//! Gives libFuzzer's inputs to the target that `FUZZ_TARGET` names, and first puts samples into `FUZZ_CORPUS`.

#![no_main]

use std::sync::LazyLock;
use std::{env, fs, panic, path};
use tablestack_fuzz::Target;

const SAMPLES: u64 = 300;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let named = env::var("FUZZ_TARGET").ok().and_then(|name| Target::named(&name));
    named.unwrap_or_else(|| panic!("FUZZ_TARGET is one of {:?}", Target::ALL.map(|target| target.name)))
});

fn start() {
    // libFuzzer's hook would abort at once, but a store survives one kind of panic. Any other still unwinds to it.
    drop(panic::take_hook());
    if let Some(corpus) = env::var_os("FUZZ_CORPUS").map(path::PathBuf::from) {
        for seed in 0..SAMPLES {
            fs::write(corpus.join(format!("sample-{seed}")), TARGET.sample(seed)).unwrap();
        }
    }
}

libfuzzer_sys::fuzz_target!(init: start(), |input: &[u8]| (TARGET.run)(input));
