# A trial of the archive

Five nodes at 1,000 events a second, with a folder as the store and `--hot 10s`, on a build from before the archive was finished. Each question was a `get` of an archived second.

| what was done | result |
|---|---|
| The folder was renamed | Exit 3. Still so just after it was back, and complete about a minute later. |
| A bit in every 300 bytes of each object was flipped | Exit 3, and nobody was named. **Still exit 3 33 s after the objects were put back**, when the trial ended. |
| A relative folder, an unknown scheme, an empty bucket | Refused, with the reason |

The gap said only that neither the node nor its witnesses served the log. Neither `status` nor a warning spoke of the store. S3, lying uploaders and old disks were not tried.
