// The network's name and its chains, in the order of their numbers. It is fetched before any page is shown.

export const directory = { name: "", chains: [] };

export const chainNamed = (name) => directory.chains.find((chain) => chain.name === name);
