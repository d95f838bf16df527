# Permits and the new cells on separate machines

## The questions

One machine of 32 cores holds 1,000 sites, all on one kernel and one clock, and any node there can borrow an idle core. It leaves these open:

1. Do machines of one core meet their target of 2.2 s, and what does 1% loss cost them? Sixty have the fleet's density.
2. Do permits, and cells of five sites, pass at 3,000 sites: dark and cut off, with and without loss? That takes 128 machines of four cores.
