# A bucket with Object Lock stored nothing

**Found by** a review of the product against Amazon's reference, with a mock: `outside_object_lock_refuses_every_upload`.

**Cause.** Under Object Lock, Amazon takes a put only with a checksum in a header. `object_store` sends none by default, and the manual requires the lock.

**Fix.** Every put has `x-amz-checksum-sha256`. The signature needs that hash anyway, so it costs nothing.

**Test.** The mock in `crates/archive/tests/amazon.rs` refuses a put without one. The test against SeaweedFS now has a lock, in compliance mode. Nothing was run against Amazon.
