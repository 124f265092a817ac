# A gateway's limits gave no refusal

| how it showed | cause | fix |
|---|---|---|
| Beside 8,192 idle connections, the next client waited in silence. | It stayed in the kernel's backlog until one closed. | It gets a 503. |
| A client that uploaded 40 MiB got `Broken pipe`, and not the reason. | The gateway closed while the client was still writing. | It replies, and discards the rest within the upload's two minutes. |
| 2,000 connections with unfinished headers took 500 MB, without a token. | The HTTP library allows 400 KB each. | They may have 128 KiB. |

**Tests.** The unit tests of `gateway/src/server.rs`.
