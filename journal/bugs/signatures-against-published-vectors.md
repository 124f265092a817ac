# The signature equation against published vectors

**Who asked.** A review. The equation in `roster/src/zip215.rs` is [our own](../decisions/unpacked-keys.md), and the AVX-512 back end was switched on after the last review. Its tests compared it with ed25519-zebra, which shares the arithmetic.

**What we did.** Wycheproof's Ed25519 vectors now run alone, in a batch of 4 and in one of 251. `.ci/run` repeats all tests of signatures on the serial and the AVX2 back end. The usual run takes AVX-512 where the processor has it, as ours did.

**Result.** No bug. One vector differs by design: case 151 encodes `R` in a way that RFC 8032 refuses and ZIP 215 takes, as ed25519-zebra does.

**Test.** `the_wycheproof_vectors_fare_as_published_alone_and_in_batches`. **Cost.** Two more builds of one crate in CI, beside the main build.
