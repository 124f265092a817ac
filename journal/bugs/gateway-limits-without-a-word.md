# A gateway's limits gave no refusal

| how it showed | cause | fix |
|---|---|---|
| Beside 8,192 idle connections, the next client waited in silence. | It stayed in the kernel's backlog until one closed. | It gets a 503. |
| A client that uploaded 40 MiB got `Broken pipe`, and not the reason. | The gateway closed while the client was still writing. | It replies, and discards the rest within the upload's two minutes. |
| 2,000 connections with unfinished headers took 500 MB, without a token. | The HTTP library allows 400 KB each. | They may have 128 KiB. |
| Headers of 129 KiB were taken. | The library looked at its buffer only between reads. | It is given a limit for the headers too. |
| A body of over 64 KiB for `/api/proof` got a bare 413, and a path that is not UTF-8 a bare 400. | The HTTP library refused them in its own words. | They get a refusal with its cause. |

**Tests.** The unit tests of `gateway/src/server.rs`, and `a_mistake_gets_its_cause_and_a_fix`.
