# Where the main job's time goes

## Question

Speed work so far followed stage times and models. On 400 compute and 60 storage machines, are the machines busy, is the
time in the tail, or do they wait, and for what? Do [groups or merge levels](exchange-on-machines.md) win there?

Expected beforehand: the last stage runs near a plain copy, the key stages wait for the metadata server, and the tail is a fifth of the job.
