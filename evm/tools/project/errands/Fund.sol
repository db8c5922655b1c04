// SPDX-License-Identifier: MIT
pragma solidity ^0.8.24;

import {Strings} from "@openzeppelin/contracts/utils/Strings.sol";
import {Call, Errand, HARBORLINE, IHarborline, Leg, Step} from "@harborline/contracts/Harborline.sol";

/// Buys on the exchange with its own coins, which go there through the coin's chain.
contract Fund {
    uint32 constant EXCHANGE = 1;
    uint32 constant PAYMENTS = 2;
    uint256 constant WEI_PER_UNIT = 1e15;

    address immutable manager = msg.sender;
    uint32 immutable home;
    uint256 public lots;

    constructor(uint32 home_) payable {
        home = home_;
    }

    function buy(uint256 size, uint256 price, uint256 margin, uint32 within) external returns (bytes32) {
        require(msg.sender == manager);
        Errand memory e;
        e.legs = new Leg[](3);
        (e.decider, e.within) = (EXCHANGE, within);

        e.legs[0].chain = home;
        e.legs[0].calls = new Call[](2);
        bytes memory pay = abi.encodeCall(IHarborline.sendCoin, (HARBORLINE.partyAccount(home, address(this)), ""));
        e.legs[0].calls[0] = Call(address(HARBORLINE), margin * WEI_PER_UNIT, pay, 50_000);
        e.legs[0].calls[1] = Call(address(this), 0, abi.encodeCall(this.bought, (size)), 80_000);

        e.legs[1] = step(PAYMENTS, "send", string.concat('{"receive":', flow(home, margin), ',"send":', flow(EXCHANGE, margin), "}"));
        string memory terms = string.concat('"price":', Strings.toString(price), ',"size":', Strings.toString(size));
        e.legs[2] = step(
            EXCHANGE, "order", string.concat('{"market":0,"side":"buy","fill_or_kill":true,', terms, ',"receive":', flow(PAYMENTS, margin), "}")
        );
        return HARBORLINE.placeErrand(e);
    }

    /// Only its own errand calls it, so it runs just if the order has filled.
    function bought(uint256 size) external {
        require(msg.sender == address(this));
        lots += size;
    }

    function step(uint32 chain, string memory method, string memory args) private pure returns (Leg memory leg) {
        (leg.chain, leg.steps) = (chain, new Step[](1));
        leg.steps[0] = Step(method, args);
    }

    function flow(uint32 chain, uint256 amount) private pure returns (string memory) {
        return string.concat('[{"chain":', Strings.toString(chain), ',"amount":', Strings.toString(amount), "}]");
    }
}
