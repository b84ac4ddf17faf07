# A national rail

The load: 250,000 transfers/s across four sites 30 ms apart, from 3,000 submitters, with a key on every payment and 100,000 fresh reads/s.

## Questions for the cluster

1. Which machine and which thread limit this load, and the three overloads of one site? One machine cannot say: 35 nodes need over 50 cores at this rate.
2. After each step: where has the limit moved, and why do views end under load?
