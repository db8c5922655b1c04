// Writes compiled/, which the Go package embeds. The code of a predeployed contract, and of an asset's token, enters chains' states,
// so it may never change: a test pins its hash.
import fs from 'node:fs'
import { createRequire } from 'node:module'
import path from 'node:path'

const require = createRequire(import.meta.url)
const read = (file) => fs.readFileSync(file, 'utf8')
const write = (name, text) => fs.writeFileSync(`compiled/${name}`, text + '\n')

const input = {
  language: 'Solidity',
  sources: Object.fromEntries(fs.readdirSync('.').filter((f) => f.endsWith('.sol')).map((f) => [f, { content: read(f) }])),
  settings: {
    optimizer: { enabled: true },
    evmVersion: 'prague',
    metadata: { appendCBOR: false },
    outputSelection: { '*': { '*': ['abi', 'evm.bytecode.object', 'evm.deployedBytecode.object'] } },
  },
}
const output = JSON.parse(require('solc').compile(JSON.stringify(input), { import: (p) => ({ contents: read(require.resolve(p)) }) }))
for (const problem of output.errors ?? []) if (problem.severity === 'error') throw new Error(problem.formattedMessage)
const { AssetToken, Bridge, IHarborline, TestToken } = Object.assign({}, ...Object.values(output.contracts))

for (const [name, contract] of Object.entries({ AssetToken, Bridge, IHarborline, TestToken })) write(`${name}.json`, JSON.stringify(contract.abi))
write('AssetToken.hex', AssetToken.evm.deployedBytecode.object)
write('Bridge.hex', Bridge.evm.deployedBytecode.object)
write('TestToken.hex', TestToken.evm.bytecode.object)

// The port's contract is for Ethereum, and only the port's program embeds it.
const { Port } = output.contracts['Port.sol']
write('../../port/ethereum/Port.json', JSON.stringify(Port.abi))
write('../../port/ethereum/Port.hex', Port.evm.bytecode.object)

// viem has the code that creates Multicall3. Its first 32 bytes return the rest.
const { multicall3Bytecode } = require(path.join(path.dirname(require.resolve('viem')), 'constants/contracts.js'))
write('Multicall3.hex', multicall3Bytecode.slice('0x'.length + 2 * 32))
