# Relayers race for a late link

## Problem

On 64 one-core machines the slowest 1% spent 0.5 to 1 s in `relay`. A standby acted after a whole poll without progress or 5 s of lag, and yielded as soon as the primary had lost one race.
