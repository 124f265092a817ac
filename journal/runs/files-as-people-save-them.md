# Files as people save them

Each kind of file that a user supplies was written again in 10 to 48 ways: other line ends, spaces, separators, spellings of numbers and dates, and empty or missing values. That covered rules, lists of nodes and hosts,
topologies as lines, CSV and GraphML, `node.toml`, `tap.toml`, rosters, workflows, batches on the socket, saved answers, tokens and keys.

| found | now |
|---|---|
| An empty `spool` or `socket` in `tap.toml` stood for the config's own folder. | It is refused by name. |
| A token with a byte order mark was refused as too short, and the error named no file. | It is read as all other text is, and the error names its source. |
| A no-break space in `node.toml` or `tap.toml` was called a missing quote. | The error names the character and its line. |

Left as they are:

- A saved answer whose dates were rewritten with another offset is refused as being "for another question". It is signed, so any refusal is right.
- A batch that is no JSON gets the parser's own words, and its line number is always 1.
- A workflow's run time of `n/a` or `null` counts as none. It only sets how long the lab's task sleeps.
- A topology whose column of costs is empty throughout has cost 1 on each link, as one without that column has.
