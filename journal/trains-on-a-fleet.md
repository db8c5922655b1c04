# Trains on separate machines

**The question.** [Trains](trains.md) have run only on one machine, where links take microseconds and all nodes share a clock. Do they hold on separate ones, and where does a bundle's time go there, at the peak and at ten times its rate?
One machine of 32 cores is full at a third of that rate. The fleet has the 250 cores that the target allows, and 9e40df52 runs on the same machines.

## A hundred sequencers

**The question.** Do 100 sequencers, of which one is down, carry the peak with a p99 of 500 ms? Each sends and takes 200 votes in a slot, which one machine cannot carry for all of them. They get two cores each.

## Ten times, with room

**The question.** The first fleet was full. With 247 cores for the nodes, placed by what each uses, what does a bundle wait for? And how soon does the full rate return after every machine has lost its power?
