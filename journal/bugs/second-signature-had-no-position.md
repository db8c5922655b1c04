# In TypeScript, a bundle's second signature had no position

**Symptom.** A wallet or passkey had given-up calls on two chains, in two lanes, so its bundle on both took two signatures. The second covered no position.
The bundle then ended as `out_of_order` and took two more, or it left as `unordered` if one of the given-up calls had ended meanwhile. Nothing ran late unreported.

**How it was found.** A record of 127,000 submissions under faults had one call that was reported as unordered, though its way of signing promises a position. The log showed a lane on two of its legs and none on the third.

**Cause.** A submission gets no position once it has an outside signature, since its id may then be known elsewhere. That also held for the legs which its own first challenge had left out. Go marks those legs.

**Fix.** TypeScript marks them too. The test is "two signatures take a bundle past…" in `line.test.ts`.
