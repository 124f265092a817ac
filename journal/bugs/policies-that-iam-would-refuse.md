# Policies that IAM would refuse, or that allowed too much

**Found by** a review of the product against Amazon's reference: `outside_policy_is_too_long_for_iam`. The second fault was found by reading.

| fault | cause | fix |
|---|---|---|
| A node of a small rack got a policy of up to 21,000 characters. IAM takes 6,144. | Such a node is in line for most logs, and each log is named four times. | The command prints as many policies as it takes, and says so. |
| A liar could upload under its own encryption key, or into a class that needs a restore, and withhold the copy once the keepers had deleted theirs. | The policy had no condition on those headers. | It allows a put only without them. |

**Not chosen:** a wildcard for the log's name. In IAM, `*` matches `/` too, so a liar could then fill other nodes' folders.

**Cost.** Such a node needs several policies. With `--json` they come as a list. A bucket's default encryption still works, since that takes no header.

**Tests.** `each_policy_fits_in_iam_and_together_they_name_each_log_once`, and the test against SeaweedFS, which runs under the printed policies. The new conditions were not tried against Amazon.

## The manual's other steps

| fault | now |
|---|---|
| With the archive's folder in `ReadWritePaths`, a node did not start without the mount. | The unit and the manual name the mount point. |
| The nodes' user had another number on each machine, which NFS goes by. | They say to fix it. |
| One lifecycle rule for objects and old versions kept data twice as long. | The manual gives both numbers. |
| Nothing paged while the store was down and disks filled. | `InquestArchiveLongDown` does after two hours. |
| `HTTPS_PROXY` is ignored, and a plain copy to another bucket loses the checked versions. | The manual says so. Neither is mended in the code. |
