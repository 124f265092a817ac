# A backdated receive was listed as a gap at its correct sender

**How it showed.** In simulator seed 2300008578, `why-not` had a permanent gap at a correct node: "its log lacks a message that its peer has".

**Cause.** The receiver had backdated a later withdrawal into the window. Its word on what it had heard was taken against the sender, although that absence was already proven false.

**Fix.** A faulty absence lists no gap at the sender.

**Tests.** `a_backdated_withdrawal_is_no_gap_at_its_correct_sender`, both as a staged case and as the seed.
