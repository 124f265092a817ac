# `lab` and `demo` panicked on a closed pipe

`inquest lab simulate | true` panicked, since these commands still used `println!`. They now print as the other commands do, and the benchmarks' progress goes through
`anstream`, which ignores a closed pipe. `deploy::mistakes::a_reader_that_has_gone_causes_no_panic` shows it. It costs nothing.
