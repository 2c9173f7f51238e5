# A resent link hid the manifest

Simulator seeds 7002584 and 7033564 at 0865028 published `/outputs/a/b` inside the output `/outputs/a`. The link of the outer
`_manifest.json` had been resent and returned `EEXIST`, so its failed lookup stayed in a cache that ignores revalidation.
The same mount later took the published output for a plain directory.

Staging now looks the target up after `EEXIST`, and starts again in a new directory if it is hidden. A successful link
costs no further call. Listing each ancestor before publishing would not suffice, because listings are cached too.
The directed test fails without the change; with it, 1,500 schedules gave no violation.
