"""Opens our keystore with eth-account, and writes its key again as other tools do."""

import json
import sys
from pathlib import Path
from unittest.mock import patch

from eth_account import Account
from eth_keyfile import keyfile

folder, password = Path(sys.argv[1]), sys.argv[2]
secret = Account.decrypt((folder / "coppice").read_text(), password)
print(Account.from_key(secret).address)


def scrypt(n, r, p):
    with patch.multiple(keyfile, SCRYPT_R=r, SCRYPT_P=p):
        return Account.encrypt(secret, password, kdf="scrypt", iterations=n)


ethers = scrypt(n=1 << 12, r=8, p=1)
ethers["Crypto"] = ethers.pop("crypto")
styles = {
    "scrypt": Account.encrypt(secret, password),  # Geth's costs, too.
    "pbkdf2": Account.encrypt(secret, password, kdf="pbkdf2"),
    "geth-light": scrypt(n=1 << 12, r=8, p=6),
    "old-eth-account": scrypt(n=1 << 18, r=1, p=8),  # As in the format's own test vector.
    "ethers": ethers,
}
for style, contents in styles.items():
    (folder / style).write_text(json.dumps(contents))
