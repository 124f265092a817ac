# An earlier release took an upgraded folder

**Found by** an independent test of the operator's tools, as `admin_earlier_release_takes_upgraded_folder`. After an upgrade to 0.6.0 and roster format 5, the binary was rolled back.
0.5.0 could read neither the saved roster nor the seal, counted its disks as new, and sealed a second history from height 1.

**Cause.** The folder's mark named the release that it needs in a constant, and nobody raised that for 0.6.0.

**Fix.** The mark is made from the package's version, so no release can forget it. A node refuses a higher number, and rewrites a lower one.
A folder that only 0.6.0 has run on stays open to 0.5.0, since neither binary can be changed.

**Test.** `a_folder_of_an_earlier_release_opens_and_is_then_closed_to_that_release`. **Cost.** A rollback needs an empty folder even if no format has changed, as the manual says.
