# Where the time goes

## Questions for separate machines

Measured on one machine with 995 muted browsers: the gateways use 1.2 cores and the lab 1.5. So 200,000 need about 500 cores, and 32 cores hold
under 10,000. Each browser also has two WebSockets, and a process here may have 20,000 descriptors.

| Question | Smallest cluster that answers it |
|---|---|
| 1. Do the lab's gateways work on separate machines, and how many muted browsers does one machine carry through its tunnel? | 10 machines of 8 cores |
| 2. The tunnels batch less with more peers. Do machines of 4 to 6 cores then still carry 1,300 browsers each? | 74 machines, a fifth of the target |
| 3. Do 200,000 browsers survive the loss and the return of the busiest site during a join burst, and where does the time go? | Sized by those answers |
