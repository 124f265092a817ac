# Fuzzers on 0.3.0

Each target ran for ten minutes on one busy core, from the samples that `fuzz/run` writes.

| commit | target | inputs | result |
|---|---|---|---|
| `1a80b37` | `request` | about 5 million | [A stack overflow](../bugs/address-that-was-none.md), which a second run repeated |
| | `message` | 10,781,746 | Nothing |
| | `page` | 8,680,978 | Nothing |
| | `evidence` | 8,014,949 | Nothing |
| | `rules` | 2,134,665 | Nothing |
| | `log` | 314,361 | Nothing |
| | `file` | 295,910 | Nothing |
| | `proof` | 118,326 | Nothing |
| | `response` | 36,841 | Nothing |
| `4c23485` | `request`, from the first run's corpus | 5,714,924 | Nothing |
| | `proof`, likewise | 381,364 | Nothing |
| `d385626` | `evidence`; `page`; `message` | 14,924,878; 14,261,857; 11,278,019 | Nothing |
| | `request`; `rules`; `file` | 8,754,710; 4,499,405; 504,911 | Nothing |
| | `log`; `proof`; `response` | 341,638; 284,014; 79,250 | Nothing |
