# The page called a fleet healthy that lacked copies

`inquest status` listed logs with too few whole copies, but the page ignored `short_of_copies` and stayed green. An operator who replaces disks by the page could so
destroy a last copy. The page now marks those nodes, and the fleet as not healthy. The test is "a fleet with too few copies of a log does not look healthy" in
`web/test/agreement.test.js`. It costs nothing.
