// SPDX-License-Identifier: MIT
pragma solidity ^0.8.24;

import {Items} from "../contracts/Tokens.sol";

interface Vm {
    function startBroadcast() external;
}

contract Deploy {
    function run() external returns (Items items) {
        Vm(address(uint160(uint256(keccak256("hevm cheat code"))))).startBroadcast();
        items = new Items{salt: 0}();
        for (uint256 i; i < 20; i++) items.mint(address(0x1234), 1, 2);
    }
}
