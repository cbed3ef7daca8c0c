"""Authorising and capturing, through a holding account that the processor keeps.

A signed transfer reserves nothing, so the guest pays the whole hold. The processor has custody, and pays up to two fees. It keeps a
float in the account, for those and for the chain's least balance.
"""

from refunds import Books
from tidewater import Order, PaymentRequest, Receipt


async def authorise(books: Books, amount: int) -> PaymentRequest:
    """Show this to the guest. The money is held once a receipt passes `is_paid_by`."""
    return await books.client.request(Order(books.key.address, amount))


async def capture(books: Books, hold: Receipt, merchant: str, amount: int) -> None:
    """Pays `amount` to the merchant and the rest back, so 0 cancels. The two are not atomic: after an error, call it again."""
    guest, held = hold.payment.sender, hold.payment.amount
    if hold.payment.receiver != books.key.address or not 0 <= amount <= held:
        raise ValueError("so much is not held")
    decision = f"{amount} to {merchant}"
    if books.first(f"capture of {hold.id}", decision) != decision:
        raise ValueError("this hold has been captured otherwise")
    for part, receiver, share in [("charge", merchant, amount), ("release", guest, held - amount)]:
        if share:
            await books.pay_once(f"{part} of {hold.id}", receiver, share)
