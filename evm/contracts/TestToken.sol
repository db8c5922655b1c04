// SPDX-License-Identifier: MIT
pragma solidity ^0.8.24;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// OpenZeppelin's ERC-20, unchanged, for tests and the benchmark. Its creator gets the whole supply.
contract TestToken is ERC20 {
    constructor(string memory name) ERC20(name, name) {
        _mint(msg.sender, 1e33);
    }
}
