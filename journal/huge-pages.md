# Huge pages

## Problem

On 32 cores, the main job's fetch tasks waited 69 to 96 s for storage, a third of their time. The disk was thought to be the limit.
It was the buffers: the kernel pins each 4 KiB page of a direct transfer, and splits a request after 254 discontiguous pages.
