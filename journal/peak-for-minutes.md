# The peak for minutes, on the production page's layout

**The questions.** One machine of 32 cores shows that packs fall behind, but there twelve storage nodes share one disk, which the whole load fills, and a zone cannot lose its power.
So these need separate machines, and the smallest fleet that answers them is the one that [the manual](../docs/operate/production.md) recommends: 12 hosts of 8 cores in three zones, and a generator.

1. How far do packs lag after four minutes of the peak, and is the last minute as quick as the first 20 s?
2. Where does a bundle's time go there, and a pack's?
3. For how long is work refused when a zone loses its power for 10 s?
4. How many MB a second can one storage group pack?
