package main

import (
	"context"
	"fmt"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// ordersFor returns what to ask of the node for some keys. Without --address each keeps the addresses that the user has
// given it before, so there is one order for each set of those.
func (j *job) ordersFor(ctx context.Context, keys ...lanternway.Key) (orders []api.Batch, err error) {
	had := map[lanternway.Key][]string{}
	if !j.order.Withdraw && len(j.order.Addresses) == 0 {
		progress, err := j.Progress(ctx, keys)
		if err != nil {
			return nil, err
		}
		for _, p := range progress.Publications {
			if p.Offer != nil && !p.Withdrawn {
				had[p.Key] = p.Offer.Addresses
			}
		}
	}
	places := map[string]int{}
	for _, key := range keys {
		text := fmt.Sprint(had[key])
		if _, known := places[text]; !known {
			places[text] = len(orders)
			orders = append(orders, j.order)
		}
		order := &orders[places[text]]
		order.Keys = append(order.Keys, key)
		if len(had[key]) > 0 {
			order.Addresses = had[key]
		} else if len(order.Addresses) == 0 && !order.Withdraw {
			j.addressless.Store(true)
		}
	}
	return orders, nil
}

// entrustKeys hands at most a batch of keys to the node.
func (j *job) entrustKeys(ctx context.Context, keys []lanternway.Key) (all api.Progress, err error) {
	orders, err := j.ordersFor(ctx, keys...)
	for _, order := range orders {
		progress, err := j.Entrust(ctx, order)
		if err != nil {
			return all, err
		}
		progress.Publications = append(all.Publications, progress.Publications...)
		all = progress
	}
	return all, err
}
