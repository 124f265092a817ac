# A lead's trail went through a false send

**How it showed.** In simulator seed 91001057 a lead hung behind a send that the same answer showed as faulty.

**Cause.** A send with no receive in the answer is held against its receiver only after the leads are found. So the trail took an equivocator's send for sound, and followed what it cited.

**Fix.** The send at which a lead's trail starts is held against its receiver first. If it is false, the rules say where to look next.

**Test.** The seed, in `seeds_of_a_sweep_that_once_showed_something_false`.
